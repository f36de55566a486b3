package io.roost.storage.backup;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.HistoryKeyKind.Lookup;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the segments of one backup. Blocking and thread-safe.
 *
 * <p>Invariant: a copy is the state at one read of a verified pointer. The object and the records
 * that the pointer names are immutable and were written before it, so they can be copied later, and
 * nothing of a later version is copied. This run has written or read every blob of a copy, and a
 * copy never has less than the previous one unless a restore was confirmed since.
 */
final class SegmentCopier {
  /** Each attempt lasts longer than the retention time, so more of them would not help. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Each read may return the largest update's ids. */
  private static final int SUBSTITUTE_PARALLELISM = 4;

  /**
   * The facts that all segments of a run share.
   *
   * @param reusableBlobs by hash, those that {@link BackupLocation}'s invariant lets the run name
   */
  record Run(
      long number,
      Instant startTime,
      long versionFloor,
      boolean isFull,
      Map<String, Blob> reusableBlobs) {}

  private final ObjectStore store;
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final Run run;
  private final TransferProgress progress;
  private final Consumer<String> warnings;
  private final MetadataReader metadata;
  private final ObjectCopier objectCopier;

  SegmentCopier(
      ObjectStore store,
      BackupLocation location,
      StorageEnvironment environment,
      Run run,
      TransferProgress progress,
      Consumer<String> warnings) {
    this.store = store;
    this.location = location;
    this.environment = environment;
    this.run = run;
    this.progress = progress;
    this.warnings = warnings;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.objectCopier = new ObjectCopier(environment, location.getBuffers());
  }

  /**
   * Returns the new copy, or empty if the segment never had a pointer. Fails with {@code
   * corrupt_data} if the segment is damaged in the store.
   *
   * @param announced the catalog's entry, as for {@link PointerVerifier#readPointer}
   */
  Optional<SegmentCopy> copySegment(CatalogEntry announced, Optional<SegmentCopy> previous) {
    // Only a confirmed restore, which raises the floor, lets a store lose segments or versions.
    SegmentCopy binding =
        previous.filter(copy -> copy.versionFloor() >= run.versionFloor()).orElse(null);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attemptCopy(announced, binding);
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** Reads every blob of {@code copy}, and returns whether it can be restored. */
  boolean isCopyIntact(SegmentCopy copy) {
    return MetadataReader.ignoreCorruption(
            () -> {
              SegmentVersion data = location.readTail(copy).decodePointer(copy.segment()).getData();
              location.verifyPacks(copy.listFullPacks());
              if (data != null) {
                objectCopier.verifyObject(
                    location.createObjectView(requireNonNull(copy.object())), data);
              }
              return true;
            })
        .isPresent();
  }

  private Optional<SegmentCopy> attemptCopy(
      CatalogEntry announced, @Nullable SegmentCopy previous) {
    String segment = announced.segment();
    var previousTail = new AtomicReference<@Nullable Pack>();
    var verified = new AtomicReference<@Nullable StoredPointer>();
    environment.runInParallel(
        () ->
            verified.set(
                new PointerVerifier(metadata, environment.executor())
                    .readPointer(segment, () -> announced, PointerVerifier.Scope.SETTINGS)
                    .stored()),
        () -> {
          if (previous != null) {
            var _ = tryReuse(segment, () -> previousTail.set(location.readTail(previous)));
          }
        });
    StoredPointer stored = requireNonNull(verified.get());
    Pointer pointer = stored.pointer();
    if (previous != null && previous.version() > pointer.getVersion()) {
      throw createLossError("version " + previous.version());
    }
    Pack tail = previousTail.get();
    boolean isContinued = tail != null && continuesPointer(pointer, tail.decodePointer(segment));
    if (stored.isMissing()) {
      return Optional.empty();
    }
    // The object comes first, because it is collected first.
    SegmentVersion data = pointer.getData();
    Blob object = data == null ? null : copyObject(data);
    var history =
        new HistoryCopier(
            store, environment, location.getBuffers(), pack -> writeBlob(pack.encode()), pointer);
    if (previous != null) {
      reusePacks(history, previous, tail, isContinued);
    }
    HistoryCopier.Result packs =
        history.finishCopy(visitor -> visitVersionPacks(previous, tail, visitor));
    byte[] tailContent = packs.tail().encode();
    boolean isTailUnchanged =
        previous != null
            && tail != null
            && !run.isFull()
            && previous.tailPack().hash().equals(BackupCodec.computeHash(tailContent));
    return Optional.of(
        new SegmentCopy(
            segment,
            pointer.getVersion(),
            run.versionFloor(),
            run.startTime(),
            object,
            isTailUnchanged ? requireNonNull(previous).tailPack() : writeBlob(tailContent),
            packs.versionPacks(),
            packs.auxiliaryPacks()));
  }

  /**
   * Returns false if a repair has changed the history of {@code earlier}. Fails if the store has
   * gone back behind it, which the store's own keys cannot show if all of them are old.
   */
  private boolean continuesPointer(Pointer pointer, Pointer earlier) {
    // A repair raises the epoch, unless it has lost the settings and chosen the strictest.
    if (pointer.revision() < earlier.revision()
        && pointer.epoch() <= earlier.epoch()
        && !pointer
            .settings()
            .aborts()
            .bits()
            .equals(Pointer.createLost(pointer.segment()).settings().aborts().bits())) {
      throw createLossError("revision %d of the pointer".formatted(earlier.revision()));
    }
    long version = earlier.getVersion();
    if (version == 0) {
      return true;
    }
    VersionRecord copied = earlier.history().getLast();
    VersionRecord record = metadata.readRecordOrLost(pointer, version);
    if (!record.isLost() && !copied.isLost() && !record.matchesVersion(copied)) {
      throw createLossError("version %d, whose number now has another load".formatted(version));
    }
    return record.equals(copied)
        && earlier.gaps().countVersions(0, version) == pointer.gaps().countVersions(0, version);
  }

  private static RoostException createLossError(String subject) {
    return new RoostException(
        ErrorCode.CORRUPT_DATA,
        "the store has lost %s; if it was restored, run `roost rebuild-catalog --restored`"
            .formatted(subject));
  }

  private void reusePacks(
      HistoryCopier history, SegmentCopy previous, @Nullable Pack tail, boolean isContinued) {
    String segment = previous.segment();
    if (tail != null && isContinued && !run.isFull() && areVersionsReusable(previous, tail)) {
      history.reuseVersions(previous, tail);
    }
    for (Blob blob : previous.auxiliaryPacks()) {
      var intact = new AtomicReference<@Nullable Pack>();
      var _ = tryReuse(segment, () -> location.visitPack(blob, intact::set));
      Pack pack = intact.get();
      if (pack != null && run.isFull()) {
        history.addFallbackEntries(pack.entries());
      } else if (pack != null) {
        history.reuseAuxiliaryPack(blob, pack);
      }
    }
    List<Pack.Entry> entries =
        tail == null ? List.of() : tail.listHistoryEntries(Lookup.BY_LISTING);
    if (run.isFull()) {
      history.addFallbackEntries(entries);
    } else {
      history.reuseAuxiliaryEntries(entries);
    }
  }

  /** Returns false if a pack is damaged, or a repair has replaced one of its substitutes. */
  private boolean areVersionsReusable(SegmentCopy previous, Pack tail) {
    Queue<Pack.Entry> substitutes = new ConcurrentLinkedQueue<>();
    Consumer<Pack> collector =
        pack ->
            pack.listHistoryEntries(Lookup.BY_VERSION).stream()
                .filter(Pack.Entry::isSubstitute)
                .forEach(substitutes::add);
    collector.accept(tail);
    return tryReuse(
            previous.segment(), () -> location.visitPacks(previous.versionPacks(), collector))
        && !environment
            .mapInParallel(List.copyOf(substitutes), SUBSTITUTE_PARALLELISM, this::isReplaced)
            .contains(true);
  }

  private boolean isReplaced(Pack.Entry substitute) {
    return metadata
        .readLargeObject(substitute.key(), content -> !Arrays.equals(content, substitute.content()))
        .orElse(false);
  }

  /** Visits those packs of {@code copy} that hold update ids and are intact. */
  private void visitVersionPacks(
      @Nullable SegmentCopy copy, @Nullable Pack tail, Consumer<Pack> visitor) {
    if (tail != null) {
      visitor.accept(tail);
    }
    if (copy != null) {
      for (Blob blob : copy.versionPacks()) {
        var _ = tryReuse(copy.segment(), () -> location.visitPack(blob, visitor));
      }
    }
  }

  private Blob copyObject(SegmentVersion data) {
    Blob blob = Blob.of(data, run.number());
    Blob reusable = run.reusableBlobs().get(blob.hash());
    if (reusable != null
        && reusable.length() == blob.length()
        && tryReuse(
            data.segment(),
            () -> objectCopier.verifyObject(location.createObjectView(reusable), data))) {
      return reusable;
    }
    objectCopier.copyObject(store, data, location.getStore(), blob.getKey());
    progress.writtenBytes.addAndGet(blob.length());
    return blob;
  }

  /** Returns false, with a warning, if {@code read} finds damage at the location. */
  private boolean tryReuse(String segment, Runnable read) {
    try {
      read.run();
      return true;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      warnings.accept(
          "segment %s is damaged in an earlier backup, whose data is not reused: %s"
              .formatted(segment, failure.getMessage()));
      return false;
    }
  }

  private Blob writeBlob(byte[] content) {
    progress.writtenBytes.addAndGet(content.length);
    return location.writeBlob(content, run.number());
  }
}
