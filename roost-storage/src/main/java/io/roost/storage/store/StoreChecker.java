package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.storage.store.StoreException.Kind;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a store has the properties that Roost relies on. Conditional writes are tested with
 * racing writers, because sequential probes pass on stores where they are not atomic. All objects
 * are written under {@code check-store/} and deleted afterwards.
 */
public final class StoreChecker {
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(30);

  /** The outcome of one check. {@code violation} is null if the property held. */
  public record Result(String property, @Nullable String violation) {}

  private enum WriteOutcome {
    WON,
    LOST,
    UNKNOWN
  }

  private static final class ViolationException extends RuntimeException {
    ViolationException(String message) {
      super(message);
    }
  }

  private final ObjectStore store;
  private final int writerCount;
  private final int roundCount;
  private final String prefix = "check-store/" + UUID.randomUUID() + "/";
  private final StoreRetrier retrier = StoreRetrier.withBackoff(Duration.ofSeconds(10));

  public StoreChecker(ObjectStore store, int writerCount, int roundCount) {
    this.store = store;
    this.writerCount = writerCount;
    this.roundCount = roundCount;
  }

  /** Runs every check. Throws a {@link StoreException} if the store cannot be written at all. */
  public List<Result> runChecks() {
    putObject(prefix + "object", "initial");
    return List.of(
        runCheck("reads and listings follow writes", this::checkConsistency),
        runCheck("multipart uploads and ranged reads work", this::checkMultipartUpload),
        runCheck("the Date header agrees with modification times", this::checkClock),
        runCheck("If-None-Match is atomic", this::checkConcurrentCreation),
        runCheck("If-Match is atomic", this::checkConcurrentReplacement),
        runCheck("listings continue past deleted keys", this::checkListingPastDeletedKeys),
        runCheck("listings follow deletes", this::checkDeletion));
  }

  private static Result runCheck(String property, Runnable check) {
    try {
      check.run();
      return new Result(property, null);
    } catch (ViolationException | StoreException failure) {
      return new Result(property, failure.getMessage());
    }
  }

  private void checkConsistency() {
    String key = prefix + "object";
    String oldEtag = putObject(key, "old");
    String newEtag = putObject(key, "new");
    checkCondition(readText(key).equals(Optional.of("new")), "a read missed the last write");
    checkCondition(
        retrier.call(() -> store.getIfChanged(key, oldEtag)) instanceof StoredObject,
        "a conditional read missed the last write");
    checkCondition(
        retrier.call(() -> store.getIfChanged(key, newEtag)) instanceof ConditionalRead.Unchanged,
        "a conditional read ignored If-None-Match");
    checkCondition(
        listObjects(key).stream().anyMatch(object -> object.etag().equals(newEtag)),
        "a listing lacks the last write's ETag " + newEtag);
  }

  private void checkMultipartUpload() {
    String key = prefix + "multipart";
    byte[] content = new byte[UploadStream.PART_LENGTH + 1000];
    ThreadLocalRandom.current().nextBytes(content);
    try (UploadStream upload = new UploadStream(store, key, retrier)) {
      upload.write(content);
      upload.complete();
    }
    byte[] range = new byte[2000];
    int offset = content.length - range.length;
    retrier.run(() -> store.getRange(key, offset, MemorySegment.ofArray(range)));
    checkCondition(
        Arrays.equals(range, Arrays.copyOfRange(content, offset, content.length)),
        "the range at offset " + offset + " differs from the upload");
  }

  private void checkClock() {
    String key = prefix + "clock";
    putObject(key, "clock");
    Instant now = retrier.call(store::getStoreTime);
    for (ObjectSummary object : listObjects(key)) {
      checkCondition(
          Duration.between(object.lastModified(), now).abs().compareTo(CLOCK_TOLERANCE) <= 0,
          "an object written at " + now + " was stamped " + object.lastModified());
    }
  }

  private void checkConcurrentCreation() {
    for (int round = 1; round <= roundCount; round++) {
      raceWriters(prefix + "created-" + round, WriteCondition.IF_ABSENT, round);
    }
  }

  private void checkConcurrentReplacement() {
    for (int round = 1; round <= roundCount; round++) {
      String key = prefix + "replaced-" + round;
      raceWriters(key, WriteCondition.ifMatch(putObject(key, "base")), round);
    }
  }

  private void raceWriters(String key, WriteCondition condition, int round) {
    Phaser startBarrier = new Phaser(writerCount);
    List<WriteOutcome> outcomes =
        ParallelRequests.callAll(
            writerCount,
            writer -> {
              startBarrier.arriveAndAwaitAdvance();
              return tryWrite(key, "writer " + writer, condition);
            });
    int winnerCount = Collections.frequency(outcomes, WriteOutcome.WON);
    if (winnerCount == 0 && outcomes.contains(WriteOutcome.UNKNOWN)) {
      return;
    }
    checkCondition(
        winnerCount == 1, winnerCount + " of " + writerCount + " writers won round " + round);
    checkCondition(
        readText(key).equals(Optional.of("writer " + outcomes.indexOf(WriteOutcome.WON))),
        "the winner's content was not stored in round " + round);
  }

  /**
   * Retries until the store accepts or refuses the write. A 412 after a lost response proves
   * nothing.
   */
  private WriteOutcome tryWrite(String key, String text, WriteCondition condition) {
    int[] attemptCount = {0};
    try {
      retrier.run(() -> {
        attemptCount[0]++;
        store.put(key, text.getBytes(UTF_8), condition);
      });
      return WriteOutcome.WON;
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      return attemptCount[0] == 1 ? WriteOutcome.LOST : WriteOutcome.UNKNOWN;
    }
  }

  /** SeaweedFS 4.18 stops at a page's worth of delete markers, and no request gets past them. */
  private void checkListingPastDeletedKeys() {
    String directory = prefix + "deleted/";
    // First, because MinIO removes an empty directory, which can fail a concurrent PUT in it.
    putObject(directory + "last", "");
    int keysPerTask = 16;
    ParallelRequests.callAll(
        ListPage.MAX_KEY_COUNT / keysPerTask + 3,
        task -> {
          for (int index = 0; index < keysPerTask; index++) {
            String key = directory + task + "-" + index;
            putObject(key, "");
            retrier.run(() -> store.delete(key));
          }
          return true;
        });
    checkCondition(
        listObjects(directory).size() == 1,
        "the listing of "
            + directory
            + " differs from its one object; use a bucket without versioning");
  }

  private void checkDeletion() {
    listObjects(prefix).forEach(object -> retrier.run(() -> store.delete(object.key())));
    checkCondition(
        listObjects(prefix).isEmpty(), "deleted objects are still listed under " + prefix);
  }

  private String putObject(String key, String text) {
    return retrier.call(() -> store.put(key, text.getBytes(UTF_8), WriteCondition.NONE));
  }

  private Optional<String> readText(String key) {
    return retrier.call(() -> store.get(key)).map(object -> new String(object.content(), UTF_8));
  }

  private List<ObjectSummary> listObjects(String keyPrefix) {
    return retrier.call(() -> store.list(keyPrefix));
  }

  private static void checkCondition(boolean condition, String violation) {
    if (!condition) {
      throw new ViolationException(violation);
    }
  }
}
