package io.roost.writer;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.ReadListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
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

  private record UpdateInput(IdUpdate update, long rowCount) {}

  /** See {@link Load#publishIds(IdSet, Map)} for {@code derivation}. */
  private record Content(IdSet ids, long rowCount, Map<String, String> derivation) {
    Content(InputIds input) {
      this(input.ids(), input.rowCount(), Map.of());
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
    if (request.change() instanceof SegmentChange.Update change
        && change.removed() == null
        && request.options().baseVersion() == null) {
      return publishInOrder(request, createQueueEntry(request.segment()));
    }
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      Load load = publisher.beginLoad(request.segment(), request.options());
      if (request.change() instanceof SegmentChange.Update change) {
        load.checkUpdateBase();
        UpdateInput input = readUpdate(change, observeRead(reservation));
        checkRowCount(request, input.rowCount());
        reservation.reserveRewrite(load.getBaseData());
        return load.publishUpdate(input.update());
      }
      if (request.change() instanceof SegmentChange.Repeat repeat) {
        checkRowCount(request, repeat.original().getCardinality());
        return load.repeatVersion(repeat.original()::equals);
      }
      Content content = readContent(request, load, reservation);
      checkRowCount(request, content.rowCount());
      if (load.needsBaseForGuards()) {
        reserveBase(load, reservation);
      }
      return load.publishIds(content.ids(), content.derivation());
    }
  }

  /**
   * Returns the entry for one queued load. Enqueue it when the load's request is complete, or else
   * the load is enqueued after its input has been read.
   */
  public SegmentQueues.Entry createQueueEntry(String segment) {
    return queues.createEntry(segment);
  }

  /**
   * As {@link #publishSegment}, but a removal that names no base is queued with the additions. It
   * conflicts only with those of its own ids, so a stream of additions cannot starve it.
   */
  public VersionRecord publishInOrder(LoadRequest request, SegmentQueues.Entry entry) {
    if (!(request.change() instanceof SegmentChange.Update change)
        || request.options().baseVersion() != null) {
      entry.close();
      return publishSegment(request);
    }
    // The memory that this load would wait for may belong to a load that is queued behind it.
    try (MemoryBudget.Reservation reservation = budget.createReservation(entry::dequeue)) {
      LoadOptions options =
          change.removed() == null
              ? request.options()
              : publisher.startLoad(request.segment(), request.options());
      PendingUpdate update = publisher.beginUpdate(request.segment(), options);
      UpdateInput input = readUpdate(change, observeRead(reservation));
      checkRowCount(request, input.rowCount());
      update.setChange(input.update());
      return entry.publishUpdate(update, () -> reservation.reserveRewrite(update.getStartData()));
    }
  }

  /** Queues a rollback with the segment's updates. */
  public VersionRecord rollBackSegment(
      SegmentQueues.Entry entry, long version, LoadOptions options) {
    return publishAfterUpdates(
        entry,
        options,
        load -> {
          try (MemoryBudget.Reservation reservation = budget.createReservation()) {
            return load.publishRollback(version, reservation::reserveRewrite);
          }
        });
  }

  /** Queues a deletion with the segment's updates. */
  public VersionRecord deleteSegment(SegmentQueues.Entry entry, LoadOptions options) {
    return publishAfterUpdates(entry, options, Load::publishTombstone);
  }

  /** Returns the number of loads that wait for earlier loads of their segment. */
  public long getQueuedCount() {
    return queues.getWaitingCount();
  }

  /**
   * Validates the input, compares it with the base version and applies the guards. Writes nothing.
   */
  public LoadPreview previewSegment(LoadRequest request) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      // An update is built on the current version, whichever version it started at.
      LoadOptions options =
          request.change() instanceof SegmentChange.Update
              ? request.options().withStartVersion(null)
              : request.options();
      Load load = publisher.beginLoad(request.segment(), options.withDryRun());
      Content content = readContent(request, load, reservation);
      reserveBase(load, reservation);
      IdSet ids = content.ids();
      DiffSampler samples = DiffSampler.sampleDiff(load.readBase(), ids);
      return new LoadPreview(
          request.segment(),
          load.getBaseVersion(),
          content.rowCount(),
          ids.getCardinality(),
          load.computeDiff(ids),
          samples.addedIds,
          samples.removedIds,
          findRefusal(request, load, content));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private VersionRecord publishAfterUpdates(
      SegmentQueues.Entry entry, LoadOptions options, Function<Load, VersionRecord> publish) {
    LoadOptions started = publisher.startLoad(entry.segment, options);
    return entry.runLoad(() -> publisher.publishAfterUpdates(entry.segment, started, publish));
  }

  private static UpdateInput readUpdate(SegmentChange.Update change, ReadListener listener) {
    var rowCount = new AtomicLong();
    Function<IdSource, IdSet> reader =
        source -> {
          InputIds input = source.readIds(listener);
          rowCount.addAndGet(input.rowCount());
          return IdUpdate.encodeIds(input.ids()); // Frees one builder before the next is filled.
        };
    IdUpdate update =
        IdUpdate.of(
            change.added() == null ? null : reader.apply(change.added()),
            change.removed() == null ? null : reader.apply(change.removed()));
    return new UpdateInput(update, rowCount.get());
  }

  private ReadListener observeRead(ReadListener reservation) {
    return new ReadListener() {
      @Override
      public void addRows(long rowCount) {
        reservation.addRows(rowCount);
        progress.accept(rowCount);
      }

      @Override
      public void addBuffers(long byteCount) {
        reservation.addBuffers(byteCount);
      }
    };
  }

  private Content readContent(LoadRequest request, Load load, ReadListener reservation) {
    ReadListener listener = observeRead(reservation);
    return switch (request.change()) {
      case SegmentChange.Replace(IdSource source) -> new Content(source.readIds(listener));
      case SegmentChange.Repeat repeat -> new Content(repeat.source().readIds(listener));
      case SegmentChange.Query(String expression, IdSource source) -> {
        InputIds result = source.readIds(listener);
        yield new Content(result.ids(), result.rowCount(), Map.of(QUERY_NOTE, expression));
      }
      case SegmentChange.Update update -> {
        load.checkUpdateBase();
        UpdateInput input = readUpdate(update, listener);
        reserveBase(load, reservation);
        yield new Content(load.applyUpdate(input.update()), input.rowCount(), Map.of());
      }
    };
  }

  private static void reserveBase(Load load, ReadListener reservation) {
    SegmentVersion base = load.getBaseData();
    reservation.addBuffers(base == null ? 0 : base.object().length());
  }

  private static @Nullable RoostException findRefusal(
      LoadRequest request, Load load, Content content) {
    try {
      checkRowCount(request, content.rowCount());
      load.checkGuards(content.ids());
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
