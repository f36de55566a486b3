package io.roost.writer;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadName;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.SetDiff;
import io.roost.storage.publish.TimedReplacement;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.ReadListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads inputs and publishes them, with the guards that concern inputs. Blocking and thread-safe.
 * Share one instance in a process: large loads wait for each other to fit in the heap.
 */
public final class SegmentLoader {
  static final String QUERY_NOTE = "query";

  /** The version that took a request's events, and those that nothing superseded. */
  public record EventResult(VersionRecord record, Events applied) {}

  private record UpdateInput(IdUpdate update, long rowCount) {}

  /** See {@link Load#publishIds(IdSet, Map, Map)} for the notes. */
  private record Content(
      IdSet ids, long rowCount, Map<String, String> derivation, Map<String, String> details) {
    TimedReplacement withTime(Instant asOf) {
      return new TimedReplacement(ids, asOf, derivation, details);
    }
  }

  private final Publisher publisher;
  private final LongConsumer progress;
  private final MemoryBudget budget;
  private final SegmentQueues queues;

  /**
   * Creates a loader that passes the size of each batch of rows to the thread-safe {@code
   * progress}.
   */
  public SegmentLoader(Publisher publisher, LongConsumer progress) {
    this(publisher, progress, Duration.ofMillis(Long.MAX_VALUE));
  }

  /**
   * As above. A load that waits for others for {@code waitTimeout} fails with {@code overloaded}.
   */
  public SegmentLoader(Publisher publisher, LongConsumer progress, Duration waitTimeout) {
    this.publisher = publisher;
    this.progress = progress;
    this.budget = new MemoryBudget(Runtime.getRuntime().maxMemory(), waitTimeout);
    this.queues = new SegmentQueues(publisher, waitTimeout);
  }

  /**
   * Publishes one version. See {@link Publisher} for the outcomes. An update that only adds and
   * names no base never conflicts, and may share its version with concurrent ones.
   */
  public VersionRecord publishSegment(LoadRequest request) {
    if (request.asOf() != null && isReplacement(request.change())) {
      return publishTimedReplacement(request, request.asOf());
    }
    if (!(request.change() instanceof SegmentChange.Update change)) {
      return publishOnBase(request);
    }
    LoadOptions options = request.options();
    if (options.baseVersion() != null) {
      return options.hasStartRecord() ? publishUpdateOnBase(request) : publishOnBase(request);
    }
    return change.removed() == null || request.asOf() != null
        ? publishQueued(request)
        : publishUpdateOnBase(
            request.withOptions(publisher.startRemoval(request.segment(), options)));
  }

  /**
   * Conflicts with any version after the start or base. An attempt in {@link #publishQueued} may
   * pass that version, so the conflict is final only after a cancellation.
   */
  private VersionRecord publishUpdateOnBase(LoadRequest request) {
    try {
      return publishOnBase(request);
    } catch (RoostException failure) {
      LoadName name = request.options().getLoadName();
      if (failure.getCode() != ErrorCode.CONFLICT || name == null) {
        throw failure;
      }
      long version =
          publisher.cancelLoad(request.segment(), name).orElseThrow(() -> failure).version();
      // The input may be consumed, so it cannot be compared with that version's.
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "another attempt of load id %s has published %s@%d; repeat the load to confirm that it had this input"
              .formatted(name.loadId(), request.segment(), version),
          failure);
    }
  }

  private static boolean isReplacement(SegmentChange change) {
    return change instanceof SegmentChange.Replace || change instanceof SegmentChange.Query;
  }

  private VersionRecord publishTimedReplacement(LoadRequest request, Instant asOf) {
    String segment = request.segment();
    LoadOptions options = publisher.startLoad(segment, request.options());
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      Content content = readContent(request.change(), observeRead(reservation));
      checkRowCount(request, content.rowCount());
      TimedReplacement replacement = content.withTime(asOf);
      SegmentVersion base = publisher.searchHistory(segment, replacement, options);
      return queues.runLoad(
          segment,
          () -> {
            reservation.reserveRewrite(base);
            return publisher.publishReplacement(segment, replacement, options);
          });
    }
  }

  private VersionRecord publishOnBase(LoadRequest request) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      Load load = publisher.beginLoad(request.segment(), request.options());
      if (request.change() instanceof SegmentChange.Update change) {
        load.checkUpdateBase();
        UpdateInput input = readUpdate(change, null, observeRead(reservation));
        checkRowCount(request, input.rowCount());
        reservation.reserveRewrite(load.getBaseData());
        return load.publishUpdate(input.update());
      }
      if (request.change() instanceof SegmentChange.Repeat repeat) {
        checkRowCount(request, getRowCount(request, repeat.original()));
        return load.repeatVersion(record ->
            record.equals(repeat.original()) && TimedReplacement.hasTime(record, request.asOf()));
      }
      Content content = readContent(request.change(), observeRead(reservation, true));
      checkRowCount(request, content.rowCount());
      reservation.releaseSurplus();
      load.setBeforeBaseDownload(base -> reservation.addBuffers(base.object().length()));
      return load.publishIds(content.ids(), content.derivation(), content.details());
    }
  }

  /**
   * As {@link #publishSegment}, but a removal that names no base is queued with the additions. It
   * conflicts only with those of its own ids, so a stream of additions cannot starve it.
   */
  public VersionRecord publishQueued(LoadRequest request) {
    if (!(request.change() instanceof SegmentChange.Update change)
        || request.options().baseVersion() != null) {
      return publishSegment(request);
    }
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      boolean isRemoval = change.removed() != null && request.asOf() == null;
      PendingUpdate update = publisher.beginUpdate(request.segment(), request.options(), isRemoval);
      UpdateInput input = readUpdate(change, request.asOf(), observeRead(reservation));
      checkRowCount(request, input.rowCount());
      return queueUpdate(update, input.update(), reservation);
    }
  }

  /** Queues the events of {@code ids} and {@code stamps}. {@code options} have no load id. */
  public EventResult publishEvents(String segment, int[] ids, long[] stamps, LoadOptions options) {
    Events events = Events.of(ids, stamps);
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      PendingUpdate update = publisher.beginUpdate(segment, options);
      progress.accept(events.size());
      update.setNamedIds(UpdateIds.ofEvents(ids, stamps));
      VersionRecord record = queueUpdate(update, IdUpdate.of(events), reservation);
      return new EventResult(record, update.getAppliedEvents());
    }
  }

  private VersionRecord queueUpdate(
      PendingUpdate update, IdUpdate change, MemoryBudget.Reservation reservation) {
    publisher.setChange(update, change);
    return queues.publishUpdate(update, reservation);
  }

  /** Queues a rollback with the segment's updates. */
  public VersionRecord rollBackSegment(String segment, long version, LoadOptions options) {
    LoadOptions started = publisher.startRemoval(segment, options);
    Function<Load, VersionRecord> publish =
        load -> {
          try (MemoryBudget.Reservation reservation = budget.createReservation()) {
            return load.publishRollback(version, reservation::reserveRewrite);
          }
        };
    return queues.runLoad(segment, () -> publisher.publishAfterUpdates(segment, started, publish));
  }

  /** Returns the number of loads that wait for earlier loads of their segment. */
  public long getQueuedCount() {
    return queues.getWaitingCount();
  }

  /**
   * Validates the input, compares it with the base version and applies the guards. Writes nothing.
   *
   * @param isQueued whether to preview {@link #publishQueued} instead of {@link #publishSegment}
   */
  public LoadPreview previewSegment(LoadRequest request, boolean isQueued) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      if (request.change() instanceof SegmentChange.Update change) {
        return previewUpdate(request, change, isQueued, reservation);
      }
      LoadOptions started = publisher.startLoad(request.segment(), request.options().withDryRun());
      Instant asOf = request.asOf();
      Load load =
          publisher.beginLoad(
              request.segment(), asOf == null ? started : started.withStartVersion(null));
      if (request.change() instanceof SegmentChange.Repeat(VersionRecord original)) {
        load.checkNotUndone();
        return previewRepeat(request, original, getRowCount(request, original));
      }
      Content content = readContent(request.change(), observeRead(reservation));
      load.setBeforeBaseDownload(base -> reservation.addBuffers(base.object().length()));
      if (asOf != null) {
        TimedReplacement replacement = content.withTime(asOf);
        return load.isRepeated()
            ? previewRepeat(request, load.previewRepeat(replacement), content.rowCount())
            : previewIds(request, load, load.applyReplacement(replacement), content.rowCount());
      }
      return load.isRepeated()
          ? previewRepeat(
              request, load.previewRepeat(content.ids(), content.derivation()), content.rowCount())
          : previewIds(request, load, content.ids(), content.rowCount());
    }
  }

  private LoadPreview previewUpdate(
      LoadRequest request,
      SegmentChange.Update change,
      boolean isQueued,
      ReadListener reservation) {
    LoadOptions options = request.options().withDryRun();
    boolean neverConflicts = change.removed() == null || request.asOf() != null;
    LoadOptions started =
        neverConflicts
            ? publisher.startLoad(request.segment(), options)
            : publisher.startRemoval(request.segment(), options);
    PendingUpdate pending =
        options.baseVersion() == null && (neverConflicts || isQueued)
            ? publisher.beginUpdate(request.segment(), neverConflicts ? options : started)
            : null;
    // A pending update is built on the current version, whichever version it started at.
    Load load =
        publisher.beginLoad(
            request.segment(), pending == null ? started : started.withStartVersion(null));
    load.checkUpdateBase();
    UpdateInput input = readUpdate(change, request.asOf(), observeRead(reservation));
    if (load.isRepeated()) {
      return previewRepeat(request, load.previewRepeat(input.update()), input.rowCount());
    }
    if (pending != null) {
      pending.setChange(input.update());
      publisher.checkUpdate(pending);
    }
    load.setBeforeBaseDownload(base -> reservation.addBuffers(base.object().length()));
    IdSet ids = pending == null ? load.applyUpdate(input.update()) : load.applyUpdate(pending);
    return previewIds(request, load, ids, input.rowCount());
  }

  /** Returns the rows of the query that published {@code original}, as far as they are known. */
  private static long getRowCount(LoadRequest request, VersionRecord original) {
    // A dated version also has the effect of later events. Its first attempt passed the check.
    return request.asOf() != null && request.expectedRowCount() != null
        ? request.expectedRowCount()
        : original.getCardinality();
  }

  /** A repeat changes nothing. */
  private static LoadPreview previewRepeat(
      LoadRequest request, VersionRecord original, long rowCount) {
    return new LoadPreview(
        request.segment(),
        original.version() - 1,
        rowCount,
        original.getCardinality(),
        new SetDiff(0, 0),
        List.of(),
        List.of(),
        findRefusal(() -> checkRowCount(request, rowCount)));
  }

  private static LoadPreview previewIds(LoadRequest request, Load load, IdSet ids, long rowCount) {
    try {
      DiffSampler samples = DiffSampler.sampleDiff(load.readBase(), ids);
      return new LoadPreview(
          request.segment(),
          load.getBaseVersion(),
          rowCount,
          ids.getCardinality(),
          load.computeDiff(ids),
          samples.addedIds,
          samples.removedIds,
          findRefusal(() -> {
            checkRowCount(request, rowCount);
            load.checkGuards(ids);
          }));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static UpdateInput readUpdate(
      SegmentChange.Update change, @Nullable Instant asOf, ReadListener listener) {
    var rowCount = new AtomicLong();
    Function<IdSource, IdSet> reader =
        source -> {
          InputIds input = source.readIds(listener);
          rowCount.addAndGet(input.rowCount());
          return IdUpdate.encodeIds(input.ids()); // Frees one builder before the next is filled.
        };
    IdSet added = change.added() == null ? null : reader.apply(change.added());
    IdSet removed = change.removed() == null ? null : reader.apply(change.removed());
    IdUpdate update =
        asOf == null ? IdUpdate.of(added, removed) : IdUpdate.of(added, removed, asOf);
    return new UpdateInput(update, rowCount.get());
  }

  private ReadListener observeRead(ReadListener reservation) {
    return observeRead(reservation, false);
  }

  /** Only an undated replacement {@code keepsChunks}. Other loads may list their ids. */
  private ReadListener observeRead(ReadListener reservation, boolean keepsChunks) {
    return new ReadListener() {
      @Override
      public void addRows(long rowCount) {
        reservation.addRows(rowCount);
        progress.accept(rowCount);
      }

      @Override
      public void addChunk(long rowCount) {
        if (keepsChunks) {
          reservation.addChunk(rowCount);
          progress.accept(rowCount);
        } else {
          addRows(rowCount);
        }
      }

      @Override
      public void addBuffers(long byteCount) {
        reservation.addBuffers(byteCount);
      }
    };
  }

  private static Content readContent(SegmentChange change, ReadListener listener) {
    if (change instanceof SegmentChange.Query query) {
      InputIds result = query.source().readIds(listener);
      return new Content(
          result.ids(),
          result.rowCount(),
          Map.of(QUERY_NOTE, query.expression()),
          Map.of(VersionKind.SOURCE_VERSIONS_NOTE, query.sourceVersions()));
    }
    InputIds input = ((SegmentChange.Replace) change).source().readIds(listener);
    return new Content(input.ids(), input.rowCount(), Map.of(), Map.of());
  }

  private static @Nullable RoostException findRefusal(Runnable guards) {
    try {
      guards.run();
      return null;
    } catch (RoostException error) {
      if (error.getCode() != ErrorCode.GUARD_REFUSED) {
        throw error;
      }
      return error;
    }
  }

  private static void checkRowCount(LoadRequest request, long rowCount) {
    Long expected = request.expectedRowCount();
    if (expected != null && expected != rowCount) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the input for %s has %d rows, but --expect-rows is %d"
              .formatted(request.segment(), rowCount, expected));
    }
    if (rowCount == 0
        && request.change() instanceof SegmentChange.Update
        && !request.options().allowEmpty()) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "there are no ids to add to or remove from "
              + request.segment()
              + "; use --allow-empty to publish it unchanged");
    }
  }
}
