package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats of load ids in a bucket whose keys are from different moments. */
class RepeatAfterRestoreTest extends StorageFixture {
  private static final LoadOptions NIGHTLY = LoadOptions.DEFAULT.withLoadId("nightly");
  private static final LoadOptions ALLOW_REMOVALS = LoadOptions.DEFAULT.withAllowRemovals(true);

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRepeatIsAcknowledgedWhileTheCurrentObjectIsUnreadable(boolean isMissing) {
    publisher.publishSegment("a", IdSet.of(1), NIGHTLY);
    addId(publisher, 2);
    String key = damageCurrentObject(isMissing);

    assertThatThrownBy(() -> publisher.publishSegment("a", IdSet.of(1), NIGHTLY))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining(key);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> addId(publisher, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadableObjectWithAdditionsIsNeitherReplacedNorDeletedBeforeItsRepair(
      boolean isMissing) {
    IntStream.of(1, 2).forEach(id -> addId(publisher, id));
    damageCurrentObject(isMissing);

    assertFails(
        ErrorCode.CORRUPT_DATA, () -> publisher.publishSegment("a", IdSet.of(0), ALLOW_REMOVALS));
    assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.deleteSegment("a", LoadOptions.DEFAULT));
    new PointerRepairer(store, environment).repairPointer("a", null);

    assertThat(IntStream.of(1, 2).mapToLong(id -> addId(publisher, id))).containsExactly(2L, 3L);
    assertContent("a", 0, 1, 2);
  }

  @Test
  void theReplacementOfAMissingObjectWithoutAdditionsUndoesNothing() {
    publisher.publishSegment("a", IdSet.of(1), NIGHTLY);
    damageCurrentObject(true);
    publisher.publishSegment("a", IdSet.of(0));

    assertThat(publisher.publishSegment("a", IdSet.of(1), NIGHTLY).version()).isEqualTo(2);
    assertContent("a", 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000_000})
  void theReplacementOfAnIntactObjectUndoesNothing(int idCount) {
    addId(publisher, 1);
    IdSet ids = IdSet.of(IntStream.range(0, idCount).map(index -> 20 * index).toArray());
    publisher.publishSegment("a", ids, ALLOW_REMOVALS.withAllowEmpty(true));

    assertThat(publisher.publishSegment("a", IdSet.of(0)).notes())
        .doesNotContainKey(VersionKind.ROLLBACK_NOTE);
    assertThat(addId(publisher, 1)).isEqualTo(2);
    assertContent("a", 0);
  }

  @Test
  void responsesThatAreDamagedInTransitUndoNothing() {
    addId(publisher, 1);
    var readCount = new AtomicInteger();
    // A skipped read leaves zeros in its buffer.
    var damaging =
        interceptAll(
            Operation.GET_RANGE,
            "data/",
            request -> readCount.incrementAndGet() <= 20 ? true : request.get());

    new Publisher(damaging, environment).publishSegment("a", IdSet.of(0), ALLOW_REMOVALS);

    assertThat(addId(publisher, 1)).isEqualTo(2);
    assertContent("a", 0);
  }

  @Test
  void theLoadKeyOfALostVersionIsIgnoredOnceItsNumberIsReused() {
    IntStream.range(0, 9).forEach(_ -> publisher.publishSegment("a", IdSet.of(0)));
    Map<String, byte[]> backup = copyKeys("");
    publisher.publishSegment("a", IdSet.of(1), NIGHTLY);
    IntStream.range(0, 9).forEach(_ -> publisher.publishSegment("a", IdSet.of(0)));
    backup.putAll(copyKeys("history/a/loads/"));
    Publisher restored = restoreKeys(backup);

    restored.publishSegment("a", IdSet.of(2));
    restored.publishSegment("a", IdSet.of(1), NIGHTLY);

    assertContent("a", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void anIndexBlockOfLostVersionsIsBuiltAgain(int firstLaterId) {
    Map<String, byte[]> backup = copyKeys("");
    IntStream.range(99, 130).forEach(id -> addId(publisher, id));
    backup.putAll(copyKeys("history/a/combined/"));
    Publisher restored = restoreKeys(backup);

    UpdateBatch batch = restored.createBatch(beginAddition(restored, 1));
    assertThat(batch.tryAdd(beginAddition(restored, 2))).isTrue();
    batch.publishUpdates(() -> {});
    // From id 100, each later version has the load id of the lost version with its number.
    IntStream.range(firstLaterId, firstLaterId + 30).forEach(id -> addId(restored, id));

    assertThat(addId(restored, 2)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void aRepeatNeedsNeitherItsOwnNorThePreviousVersionsRecord(long missingVersion) {
    IntStream.range(2, 30).forEach(id -> addId(publisher, id));
    store.delete(VersionRecord.getKey("a", missingVersion));

    assertThat(addId(new Publisher(store, environment), 4)).isEqualTo(4);
  }

  @Test
  void aRollbackIsNoRepeatOfTheLoadThatItCopies() {
    publisher.publishSegment("a", IdSet.of(1), NIGHTLY);
    publisher.publishSegment("a", IdSet.of(2));

    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.rollBackSegment("a", 2, NIGHTLY));
  }

  private String damageCurrentObject(boolean isMissing) {
    String key = metadata.readPointer("a").pointer().getData().getObjectKey();
    if (isMissing) {
      store.delete(key);
    } else {
      flipByte(key, 10);
    }
    return key;
  }

  private Map<String, byte[]> copyKeys(String prefix) {
    return listKeys(prefix).stream()
        .collect(Collectors.toMap(key -> key, key -> store.get(key).orElseThrow().content()));
  }

  private Publisher restoreKeys(Map<String, byte[]> backup) {
    listKeys("").forEach(store::delete);
    backup.forEach((key, content) -> store.put(key, content, WriteCondition.NONE));
    time.sleep(Duration.ofMinutes(1));
    return new Publisher(store, environment);
  }

  private static PendingUpdate beginAddition(Publisher target, int id) {
    PendingUpdate addition = target.beginUpdate("a", LoadOptions.DEFAULT.withLoadId("event-" + id));
    addition.setChange(IdUpdate.of(IdSet.of(id), null));
    return addition;
  }

  private static long addId(Publisher target, int id) {
    return target
        .addIds("a", IdSet.of(id), LoadOptions.DEFAULT.withLoadId("event-" + id))
        .version();
  }
}
