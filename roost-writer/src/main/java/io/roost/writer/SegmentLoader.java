package io.roost.writer;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.ObjectEncoder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.Publisher;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.ReadListener;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads inputs and publishes them, with the guards that concern inputs. Blocking and thread-safe.
 * Share one instance in a process: large loads wait for each other to fit in the heap.
 */
public final class SegmentLoader {
  static final String QUERY_NOTE = "query";

  /** Identifies the ids that an update added and removed, whatever its base. */
  private static final String UPDATE_NOTE = "update";

  /** See {@link Load#publishIds(IdSet, Map)} for {@code derivation}. */
  private record Content(IdSet ids, long rowCount, Map<String, String> derivation) {
    Content(InputIds input) {
      this(input.ids(), input.rowCount(), Map.of());
    }
  }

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
      if (request.change() instanceof SegmentChange.Repeat repeat) {
        checkRowCount(request, repeat.original().getCardinality());
        return load.repeatVersion(repeat.original()::equals);
      }
      Content content = readContent(request, load, reservation);
      checkRowCount(request, content.rowCount());
      if (load.getPolicy().maxRemovedShare() < 1) {
        reserveBase(load, reservation);
      }
      return load.publishIds(content.ids(), content.derivation());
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

  private Content readContent(LoadRequest request, Load load, ReadListener reservation)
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
      case SegmentChange.Replace(IdSource source) -> new Content(source.readIds(listener));
      case SegmentChange.Repeat repeat -> new Content(repeat.source().readIds(listener));
      case SegmentChange.Query(String expression, IdSource source) -> {
        InputIds result = source.readIds(listener);
        yield new Content(result.ids(), result.rowCount(), Map.of(QUERY_NOTE, expression));
      }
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

  private static Content applyUpdate(SegmentChange.Update update, Load load, ReadListener listener)
      throws IOException {
    var builder = new IdSetBuilder();
    long rowCount = 0;
    var summary = new StringJoiner(" ");
    if (update.added() != null) {
      InputIds added = update.added().readIds(listener);
      builder.addAll(added.ids());
      rowCount += added.rowCount();
      summary.add("+" + summarizeIds(added.ids()));
    }
    if (!hasExpiredBase(load)) {
      builder.addAll(load.readBase());
    }
    if (update.removed() != null) {
      InputIds removed = update.removed().readIds(listener);
      builder.removeAll(removed.ids());
      rowCount += removed.rowCount();
      summary.add("-" + summarizeIds(removed.ids()));
    }
    return new Content(builder.build(), rowCount, Map.of(UPDATE_NOTE, summary.toString()));
  }

  /** Returns the cardinality and the root checksum of {@code ids}. */
  private static String summarizeIds(IdSet ids) throws IOException {
    ObjectDescriptor object = ObjectEncoder.encode(ids, OutputStream.nullOutputStream());
    return object.cardinality() + ":" + HexFormat.of().toHexDigits(object.directoryChecksum());
  }

  /** Returns whether the load id has already won on a base that has since been collected. */
  private static boolean hasExpiredBase(Load load) {
    try {
      var _ = load.readBase();
      return false;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED || !load.isRepeated()) {
        throw failure;
      }
      return true;
    }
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
