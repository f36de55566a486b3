package io.roost.storage.gc;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.IdIndex;
import io.roost.storage.metadata.IdIndexBlock;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the ids of updates that are older than their segment's update retention, oldest first,
 * with those of attempts that lost. Blocking and thread-safe. See {@link UpdateMarker} for the
 * invariant.
 */
final class UpdateExpirer {
  private static final int MAX_STEP_LENGTH = 256;
  private static final int PARALLELISM = 64;

  /** No step starts later, so that a backlog delays no collection for long. */
  private static final Duration SEGMENT_TIME_LIMIT = Duration.ofSeconds(30);

  /** A collector waits this much longer than the retention, so that it deletes in batches. */
  private static final int BATCHES_PER_RETENTION = 100;

  private record Timer(Duration retention, Deadline deadline, boolean hasIds) {}

  private record Version(long number, List<ObjectSummary> objects, Deadline deadline) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;

  /** Shared by all segments, so that a writer keeps most store connections for its loads. */
  private final Semaphore requestPermits = new Semaphore(PARALLELISM);

  /** By segment, the time before which there is nothing to delete. */
  private final Map<String, Timer> timers = new ConcurrentHashMap<>();

  UpdateExpirer(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /** Returns when the oldest ids of {@code segment} expire, if it is known to have any. */
  Optional<Deadline> findDeadline(String segment) {
    return Optional.ofNullable(timers.get(segment)).filter(Timer::hasIds).map(Timer::deadline);
  }

  boolean isDue(String segment, RetentionClock clock) {
    Timer timer = timers.get(segment);
    return timer != null && clock.hasPassed(timer.deadline());
  }

  /**
   * Returns the bytes that it deleted, or would delete, for the verified {@code pointer}.
   *
   * @param fence raises the epoch of {@code pointer}, and returns false if that has been replaced
   */
  long deleteUpdates(
      Pointer pointer, RetentionClock clock, boolean isDryRun, BooleanSupplier fence) {
    String segment = pointer.segment();
    Duration retention = pointer.policy().updateRetention();
    Timer timer = timers.get(segment);
    if (timer != null && timer.retention().equals(retention) && !isDue(segment, clock)) {
      return 0;
    }
    if (retention.isZero()) {
      timers.remove(segment);
      return 0;
    }
    timers.put(segment, new Timer(retention, Deadline.PASSED, true));
    List<ObjectSummary> firstObjects = UpdateIds.listFirstObjects(store, retrier, segment);
    if (!firstObjects.isEmpty()) {
      return deleteLateUploads(segment, firstObjects, isDryRun)
          + deleteExpired(pointer, clock, isDryRun, fence);
    }
    if (pointer.history().size() == pointer.getVersion()
        && pointer.history().stream().allMatch(VersionKind.OVERWRITE::matchesRecord)) {
      timers.remove(segment); // Most segments have no update, and need no memory here.
      return 0;
    }
    return finishSegment(pointer, null, clock, isDryRun);
  }

  /**
   * Deletes the ids that a stalled attempt uploaded after those of its version had been deleted.
   * They sort before the kept ids of all versions with as many digits.
   */
  private long deleteLateUploads(String segment, List<ObjectSummary> listed, boolean isDryRun) {
    long undeletedVersion = UpdateMarker.FIRST_UNDELETED.readVersion(metadata, segment);
    List<ObjectSummary> objects =
        listed.stream()
            .filter(object ->
                UpdateIds.parseVersion(object.key()).orElse(undeletedVersion) < undeletedVersion)
            .toList();
    if (!isDryRun) {
      deleteObjects(objects);
    }
    return sumLengths(objects);
  }

  /**
   * Deletes the expired ids of attempts at the next version. One that is still running finds the
   * fence, and uploads its ids again under another key.
   */
  private long deleteUncommitted(
      Pointer pointer, RetentionClock clock, boolean isDryRun, BooleanSupplier fence) {
    Duration retention = pointer.policy().updateRetention();
    List<ObjectSummary> objects = new ArrayList<>();
    LongStream.of(pointer.getVersion() + 1, pointer.getNextVersion())
        .distinct()
        .mapToObj(number -> UpdateIds.getPrefix(pointer.segment(), number))
        .forEach(prefix -> store.forEachObject(prefix, retrier, objects::add));
    Deadline next = null;
    List<ObjectSummary> expired = new ArrayList<>();
    objects.sort(Comparator.comparing(ObjectSummary::lastModified));
    for (ObjectSummary object : objects) {
      var deadline = new Deadline(object.lastModified(), object.lastModified(), retention);
      if (!clock.hasPassed(deadline)) {
        next = deadline;
        break;
      }
      expired.add(object);
    }
    if (!expired.isEmpty() && !isDryRun) {
      if (!fence.getAsBoolean()) {
        return 0;
      }
      deleteObjects(expired);
    }
    return sumLengths(expired) + finishSegment(pointer, next, clock, isDryRun);
  }

  private long deleteExpired(
      Pointer pointer, RetentionClock clock, boolean isDryRun, BooleanSupplier fence) {
    String segment = pointer.segment();
    long deadlineNanos = environment.time().nanoTime() + SEGMENT_TIME_LIMIT.toNanos();
    long keptVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, segment);
    long nextVersion = UpdateMarker.FIRST_UNDELETED.readVersion(metadata, segment);
    long freedBytes = 0;
    for (int length = Pointer.MAX_HISTORY_LENGTH;
        environment.time().nanoTime() - deadlineNanos < 0;
        length = Math.min(4 * length, MAX_STEP_LENGTH)) {
      List<Version> versions = readVersions(pointer, nextVersion, length);
      // A copy of the store can have ids before keptVersion, which the store dates anew.
      List<Version> expired =
          versions.stream()
              .takeWhile(
                  version -> version.number() < keptVersion || clock.hasPassed(version.deadline()))
              .toList();
      if (!expired.isEmpty()) {
        List<ObjectSummary> objects = listObjects(expired);
        // A few versions without ids are cheaper to list again than to record.
        boolean isRecorded = !isDryRun && (!objects.isEmpty() || length == MAX_STEP_LENGTH);
        if (isRecorded && !deleteVersions(pointer, expired)) {
          break;
        }
        freedBytes += sumLengths(objects);
        nextVersion = expired.getLast().number() + 1;
      }
      if (expired.size() < length) {
        return freedBytes
            + (expired.size() < versions.size()
                ? finishSegment(pointer, versions.get(expired.size()).deadline(), clock, isDryRun)
                : deleteUncommitted(pointer, clock, isDryRun, fence));
      }
    }
    return freedBytes;
  }

  private List<Version> readVersions(Pointer pointer, long firstVersion, int count) {
    // The first load after a restore uploads its ids for the first number of a gap.
    LongStream numbers =
        LongStream.iterate(
            firstVersion,
            number -> number <= pointer.getVersion(),
            number -> Math.max(number + 1, pointer.gaps().roundUp(number)));
    return mapWithPermits(
        numbers.limit(count).boxed().toList(), number -> readVersion(pointer, number));
  }

  /** A version without ids has nothing to keep. */
  private Version readVersion(Pointer pointer, long number) {
    List<ObjectSummary> objects = new ArrayList<>();
    store.forEachObject(UpdateIds.getPrefix(pointer.segment(), number), retrier, objects::add);
    Duration retention = pointer.policy().updateRetention();
    Deadline deadline =
        objects.stream()
            .map(ObjectSummary::lastModified)
            .max(Comparator.naturalOrder())
            .map(time -> Deadline.of(metadata.readRecordOrLost(pointer, number), time, retention))
            .orElse(Deadline.PASSED);
    return new Version(number, objects, deadline);
  }

  private <T, R> List<R> mapWithPermits(List<T> items, Function<T, R> function) {
    return environment.mapInParallel(
        items,
        PARALLELISM,
        item -> {
          requestPermits.acquireUninterruptibly();
          try {
            return function.apply(item);
          } finally {
            requestPermits.release();
          }
        });
  }

  /** Returns false, and deletes nothing, if the policy has changed since {@code pointer}. */
  private boolean deleteVersions(Pointer pointer, List<Version> expired) {
    String segment = pointer.segment();
    if (!metadata.readPointer(segment).pointer().policy().equals(pointer.policy())) {
      return false;
    }
    expired.reversed().stream()
        .filter(version -> !version.objects().isEmpty())
        .findFirst()
        .ifPresent(last ->
            UpdateMarker.FIRST_KEPT.raiseVersion(store, environment, segment, last.number() + 1));
    deleteObjects(listObjects(expired));
    UpdateMarker.FIRST_UNDELETED.raiseVersion(
        store, environment, segment, expired.getLast().number() + 1);
    return true;
  }

  /**
   * Deletes the index blocks that hold expired ids, and waits for the {@code oldest} ids, if any.
   */
  private long finishSegment(
      Pointer pointer, @Nullable Deadline oldest, RetentionClock clock, boolean isDryRun) {
    long keptVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, pointer.segment());
    List<ObjectSummary> blocks =
        keptVersion == 1
            ? List.of()
            : new IdIndex(store, environment, pointer)
                .listBlocks().stream()
                    .filter(block -> block.firstVersion() < keptVersion)
                    .map(IdIndexBlock::object)
                    .toList();
    if (!isDryRun) {
      deleteObjects(blocks);
      Duration retention = pointer.policy().updateRetention();
      Deadline deadline =
          Objects.requireNonNullElse(oldest, clock.createDeadline(retention))
              .addDelay(retention.dividedBy(BATCHES_PER_RETENTION));
      timers.put(pointer.segment(), new Timer(retention, deadline, oldest != null));
    }
    return sumLengths(blocks);
  }

  private void deleteObjects(List<ObjectSummary> objects) {
    var _ =
        mapWithPermits(
            objects,
            object -> {
              retrier.run(() -> store.delete(object.key()));
              return object;
            });
  }

  private static List<ObjectSummary> listObjects(List<Version> versions) {
    return versions.stream().flatMap(version -> version.objects().stream()).toList();
  }

  private static long sumLengths(List<ObjectSummary> objects) {
    return objects.stream().mapToLong(ObjectSummary::length).sum();
  }
}
