package io.roost.storage.backup;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.backup.LoggedLoad.Addition;
import io.roost.storage.backup.LoggedLoad.Change;
import io.roost.storage.backup.LoggedLoad.Deletion;
import io.roost.storage.backup.LoggedLoad.EventTimeChange;
import io.roost.storage.backup.LoggedLoad.Freeze;
import io.roost.storage.backup.LoggedLoad.Replacement;
import io.roost.storage.backup.LoggedLoad.Rollback;
import io.roost.storage.backup.Restore.RestoredSegment;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows "Replaying" in docs/backup.md. It knows only the callers' log, the restore's table and
 * the restored store.
 */
final class Replayer {
  /** How the loads that the backup lacks are selected. */
  enum Start {
    BY_VERSION,
    BY_TIME,
    /** By time, at the first load of the log. */
    BY_EARLIER_TIME
  }

  private static final LoadOptions OPTIONS =
      LoadOptions.DEFAULT.withAllowEmpty(true).withOverridePolicy(true);

  private final StoreClient client;
  private final Publisher publisher;
  private final Start start;
  private final Instant backupTime;
  private final Map<String, RestoredSegment> table = new HashMap<>();

  /** By {@code NAME@VERSION} in the original, the last version of that load's replay. */
  private final Map<String, Long> replayedVersions = new HashMap<>();

  /** By segment, the original time of the last load. */
  private final Map<String, Instant> loadTimes = new HashMap<>();

  private final Set<String> replayedSegments = new HashSet<>();

  /** The loads whose original ids the last step cancels. */
  final List<LoggedLoad> renamedLoads = new ArrayList<>();

  Replayer(StoreClient client, Restore.Report report, Start start) {
    this.client = client;
    this.publisher = client.publisher();
    this.start = start;
    this.backupTime = report.startTime();
    report.segments().forEach(row -> table.put(row.segment(), row));
    table.forEach((segment, row) ->
        loadTimes.put(segment, client.readRecord(segment, row.version()).publishedAt()));
  }

  /** {@code log} omits the repeats that published nothing. */
  void replayLog(List<LoggedLoad> log, Instant failureTime) {
    for (LoggedLoad load : selectLoads(log)) {
      if (load.change() instanceof EventTimeChange change) {
        changePolicy(load.segment(), change);
        continue;
      }
      if (load.change() instanceof Addition addition && addition.isCreation()) {
        deleteIfPresent(load.segment());
      } else if (!load.needsSegment()) {
        deleteIfExpired(load.segment(), load.time());
      }
      try {
        replayLoad(load, start == Start.BY_VERSION ? load.loadId() : null);
      } catch (RoostException failure) {
        if (start == Start.BY_VERSION && failure.getCode() == ErrorCode.CONFLICT) {
          // Writers and commands cancel the load id of an update that conflicts with its base.
          var _ = publisher.cancelLoad(load.segment(), load.loadId());
          replayLoad(load, null);
        } else if (start == Start.BY_VERSION || failure.getCode() != ErrorCode.SEGMENT_NOT_FOUND) {
          throw failure;
        }
      }
      if (start != Start.BY_VERSION
          && load.loadId() != null
          && !(load.change() instanceof Addition)) {
        renamedLoads.add(load);
      }
      replayedVersions.put(
          load.segment() + "@" + load.version(), publisher.readVersion(load.segment()));
      loadTimes.put(load.segment(), load.time());
      replayedSegments.add(load.segment());
    }
    table.keySet().forEach(segment -> deleteIfExpired(segment, failureTime));
  }

  private List<LoggedLoad> selectLoads(List<LoggedLoad> log) {
    List<LoggedLoad> selected = new ArrayList<>();
    for (LoggedLoad load : log) {
      RestoredSegment row = table.get(load.segment());
      if (row != null && isRestored(load, row)) {
        selected.removeIf(earlier -> earlier.segment().equals(load.segment()));
      } else if (start != Start.BY_TIME
          || !load.time().isBefore(row == null ? backupTime : row.replayFrom())) {
        selected.add(load);
      }
    }
    return selected;
  }

  private boolean isRestored(LoggedLoad load, RestoredSegment row) {
    if (load.isPolicyChange()) {
      return load.version() <= publisher.readPolicy(load.segment()).revision();
    }
    // The history shows a freeze also to a caller that has not logged its version.
    return (start == Start.BY_VERSION || load.change() instanceof Freeze)
        && load.version() <= row.version();
  }

  private void replayLoad(LoggedLoad load, @Nullable String loadId) {
    String segment = load.segment();
    LoadOptions options = OPTIONS.withLoadId(loadId);
    switch (load.change()) {
      case Rollback rollback -> replayRollback(segment, rollback, options);
      case Freeze(var operand, var version) ->
          client.freezeOperand(segment, operand, translateVersion(operand, version), options);
      case Addition addition -> {
        sendChange(segment, addition, options.loadId());
        if (start != Start.BY_VERSION) {
          sendChange(segment, new Addition(addition.ids(), addition.asOf(), false), load.loadId());
        }
      }
      default -> sendChange(segment, load.change(), options.loadId());
    }
  }

  private void replayRollback(String segment, Rollback rollback, LoadOptions options) {
    long target = translateVersion(segment, rollback.target());
    LoadOptions based = options.withBaseVersion(publisher.readVersion(segment));
    try {
      publisher.rollBackSegment(segment, target, based);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
        throw failure;
      }
      publisher.publishAfterUpdates(
          segment,
          based,
          load -> load.publishRollback(target, LoggedLoad.encodeIds(rollback.targetIds())));
    }
    for (LoggedLoad update : rollback.keptUpdates()) {
      if (update.change() instanceof Addition addition) {
        sendChange(segment, new Addition(addition.ids(), null, false), update.loadId());
      } else {
        sendChange(segment, update.change(), null);
      }
    }
  }

  private void changePolicy(String segment, EventTimeChange change) {
    List<Integer> ids = client.readCurrentIds(segment);
    boolean needsDates =
        change.usesEventTime() && replayedSegments.contains(segment) && !ids.isEmpty();
    if (needsDates) {
      sendChange(segment, new Replacement(List.of(), null), null);
    }
    sendChange(segment, change, null);
    if (needsDates) {
      sendChange(segment, new Addition(ids, loadTimes.get(segment), false), null);
    }
    replayedSegments.remove(segment);
  }

  private long translateVersion(String segment, long version) {
    RestoredSegment row = table.get(segment);
    return row != null && version <= row.version()
        ? version
        : replayedVersions.get(segment + "@" + version);
  }

  private void deleteIfExpired(String segment, Instant time) {
    RestoredSegment row = table.get(segment);
    if (row != null
        && row.expireAfter().isPositive()
        && Duration.between(loadTimes.get(segment), time).compareTo(row.expireAfter()) > 0) {
      deleteIfPresent(segment);
    }
  }

  private void deleteIfPresent(String segment) {
    if (client.exists(segment)) {
      sendChange(segment, new Deletion(), null);
    }
  }

  private void sendChange(String segment, Change change, @Nullable String loadId) {
    LoadOptions options = change instanceof Addition ? LoadOptions.DEFAULT : OPTIONS;
    var _ = LoggedLoad.sendChange(publisher, segment, change, options.withLoadId(loadId));
  }
}
