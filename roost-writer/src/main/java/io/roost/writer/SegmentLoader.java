package io.roost.writer;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.Publisher;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.ReadListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads inputs and publishes them, with the guards that concern inputs. Blocking and thread-safe.
 * Share one instance in a process: large loads wait for each other to fit in the heap.
 */
public final class SegmentLoader {
  private final Publisher publisher;
  private final LongConsumer progress;
  private final MemoryBudget budget = new MemoryBudget(Runtime.getRuntime().maxMemory());

  /**
   * Creates a loader that passes the size of each batch of rows to the thread-safe {@code
   * progress}.
   */
  public SegmentLoader(Publisher publisher, LongConsumer progress) {
    this.publisher = publisher;
    this.progress = progress;
  }

  /** Publishes one version. See {@link Publisher} for the outcomes. */
  public VersionRecord publishSegment(LoadRequest request) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      Load load = publisher.beginLoad(request.segment(), request.options());
      InputIds content = readContent(request, load, reservation);
      checkRowCount(request, content.rowCount());
      if (load.getPolicy().maxRemovedShare() < 1) {
        reserveBase(load, reservation);
      }
      return load.publishIds(content.ids());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Validates the input, compares it with the base version and applies the guards. Writes nothing.
   */
  public LoadPreview previewSegment(LoadRequest request) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      Load load = publisher.beginLoad(request.segment(), request.options());
      InputIds content = readContent(request, load, reservation);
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

  private InputIds readContent(LoadRequest request, Load load, ReadListener reservation)
      throws IOException {
    var listener =
        new ReadListener() {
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
    return switch (request.change()) {
      case SegmentChange.Replace(IdSource source) -> source.readIds(listener);
      case SegmentChange.Update update -> {
        SegmentVersion base = load.getBaseData();
        if (base == null && request.options().baseVersion() == null) {
          throw new RoostException(
              ErrorCode.SEGMENT_NOT_FOUND,
              "segment "
                  + request.segment()
                  + " has no version to add to or remove from; pass --base 0 to start from an empty set");
        }
        reserveBase(load, reservation);
        reservation.addRows(base == null ? 0 : base.object().cardinality());
        yield applyUpdate(update, load, listener);
      }
    };
  }

  private static InputIds applyUpdate(SegmentChange.Update update, Load load, ReadListener listener)
      throws IOException {
    var builder = new IdSetBuilder();
    long rowCount = 0;
    if (update.added() != null) {
      InputIds added = update.added().readIds(listener);
      builder.addAll(added.ids());
      rowCount += added.rowCount();
    }
    builder.addAll(load.readBase());
    if (update.removed() != null) {
      InputIds removed = update.removed().readIds(listener);
      builder.removeAll(removed.ids());
      rowCount += removed.rowCount();
    }
    return new InputIds(builder.build(), rowCount);
  }

  private static void reserveBase(Load load, ReadListener reservation) {
    SegmentVersion base = load.getBaseData();
    reservation.addBuffers(base == null ? 0 : base.object().length());
  }

  private static @Nullable RoostException findRefusal(
      LoadRequest request, Load load, InputIds content) {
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
