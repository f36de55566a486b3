package io.roost.storage.admin;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.DamageFixture;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.admin.PointerRepairer.Outcome;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectChecksum;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the responses of an intact store. */
class TransitDamageTest extends DamageFixture {
  static final List<String> PREFIXES =
      List.of("data/", "pointers/", "settings/", "history/vip/versions/2", "history/");

  private static final LoadOptions REMOVING = LoadOptions.DEFAULT.withAllowRemovals(true);

  private String firstKey;

  @BeforeEach
  void publishHistory() {
    publishVersions(1);
    firstKey = readPointer().getData().getObjectKey();
    publishVersions(11);
  }

  @ParameterizedTest
  @FieldSource("PREFIXES")
  void repairChangesNothingAfterABurstOfIdenticalDamage(String prefix) {
    List<ObjectSummary> before = store.list("");

    assertThat(
            new PointerRepairer(damageFirstReads(prefix), environment)
                .repairPointer("vip", firstKey)
                .outcome())
        .isEqualTo(Outcome.INTACT);

    assertThat(store.list("")).isEqualTo(before);
  }

  @ParameterizedTest
  @FieldSource("PREFIXES")
  void repairFailsAndChangesNothingIfEveryReadHasOtherDamage(String prefix) {
    List<ObjectSummary> before = store.list("");
    var repairer = new PointerRepairer(damageReads(prefix, count -> count), environment);

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> repairer.repairPointer("vip", firstKey));

    assertThat(store.list("")).isEqualTo(before);
  }

  @ParameterizedTest
  @FieldSource("PREFIXES")
  void verificationReportsNoDamageAfterABurst(String prefix) {
    var damaged = new StoreInspector(damageFirstReads(prefix), environment);

    assertThat(damaged.verifySegments(List.of()).errors()).isEmpty();
  }

  @Test
  void collectionReportsNoCorruptObjectAfterABurst() {
    runCollections(1);
    time.sleep(Duration.ofHours(1));

    assertThat(createCollector(damageFirstReads("data/")).collectGarbage().problems()).isEmpty();
    assertThat(store.get(firstKey)).isEmpty();
  }

  @Test
  void publisherIgnoresNoRecordWhoseReadsDiffer() {
    var reader =
        new MetadataReader(
            damageReads("history/", count -> count <= 40 ? count : 0), environment.createRetrier());

    assertThat(MetadataReader.ignoreCorruption(() -> reader.readRecord(readPointer(), 1)))
        .isPresent();
  }

  @Test
  void varyingDamageOfAFooterDoesNotMarkABaseAsDamaged() {
    ObjectStore damaging = damageReads("data/", count -> 1 + count % 2);
    var verifier =
        new ObjectVerifier(damaging, environment.withRetryTimeout(Duration.ofMinutes(5)));

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> verifier.isDamaged(readPointer().getData()));
  }

  @Test
  void varyingDamageOfAFooterDoesNotFailTheDescriptionOfAnObject() {
    // The footer starts with the directory's offset, whose upper 16 bits this damages.
    ObjectStore damaging = damageReads("data/", 14, count -> count <= 8 ? count : 0);
    ObjectKey key = ObjectKey.parse(firstKey).orElseThrow();

    assertThat(new ObjectLoader(damaging, environment).describeObject(key))
        .isEqualTo(new ObjectLoader(store, environment).describeObject(key));
  }

  @Test
  void verificationReportsALongBurstAsUnavailable() {
    ObjectStore damaging = damageReads("data/", count -> count <= 200 ? 1 : 0);

    assertThat(new StoreInspector(damaging, environment).verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains("not verified: store_unavailable");
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureVerificationWithoutChecksumsReportsNoDamageAfterALongBurst() {
    ObjectStore damaging =
        replaceChecksums(damageReads("data/", count -> count <= 200 ? 1 : 0), false);
    var errors = new StoreInspector(damaging, environment).verifySegments(List.of()).errors();

    assertThatThrownBy(
            () -> assertThat(errors).allMatch(error -> error.contains("store_unavailable")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("corrupt");
  }

  @ParameterizedTest
  @FieldSource("PREFIXES")
  void repairFailsAndChangesNothingIfEveryReadHasTheSameDamage(String prefix) {
    List<ObjectSummary> before = store.list("");
    var repairer = new PointerRepairer(damageReads(prefix, _ -> 1), environment);

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> repairer.repairPointer("vip", firstKey));

    assertThat(store.list("")).isEqualTo(before);
  }

  @Test
  void permanentDamageInTransitDoesNotMarkABaseAsDamaged() {
    var verifier = new ObjectVerifier(damageReads("data/", _ -> 1), environment);

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> verifier.isDamaged(readPointer().getData()));
  }

  @Test
  void replacementDuringDamageOfOneKeyInTransitUndoesNoAddition() {
    LoadOptions addition = LoadOptions.DEFAULT.withLoadId("addition");
    long version = publisher.addIds("vip", IdSet.of(50), addition).version();
    var damaged =
        new Publisher(damageReads(readPointer().getData().getObjectKey(), _ -> 1), environment);

    assertFails(
        ErrorCode.STORE_UNAVAILABLE, () -> damaged.publishSegment("vip", IdSet.of(1), REMOVING));

    publisher.publishSegment("vip", IdSet.of(1), REMOVING);
    assertThat(publisher.addIds("vip", IdSet.of(50), addition).version()).isEqualTo(version);
    assertContent("vip", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recomputation", "object", "replacement"})
  void objectThatIsDamagedOnDiskUnderItsOldChecksumIsReplaced(String remedy) {
    if (remedy.equals("recomputation")) {
      publisher.addIds("vip", IdSet.of(50), LoadOptions.DEFAULT);
    }
    String key = readPointer().getData().getObjectKey();
    ObjectStore staleChecksumStore = damageUnderOldChecksum(key);
    var repairer = new PointerRepairer(staleChecksumStore, environment);

    switch (remedy) {
      case "recomputation" -> repairer.repairPointer("vip", null);
      case "object" -> repairer.repairPointer("vip", firstKey);
      default ->
          new Publisher(staleChecksumStore, environment)
              .publishSegment("vip", IdSet.of(1), REMOVING);
    }

    assertContent("vip", remedy.equals("recomputation") ? new int[] {12, 50} : new int[] {1});
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailurePointerThatIsDamagedOnDiskUnderItsOldChecksumIsRepaired() {
    var repairer = new PointerRepairer(damageUnderOldChecksum("pointers/vip"), environment);

    assertThatThrownBy(() ->
            assertThatCode(() -> repairer.repairPointer("vip", null)).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("damaged in transit");
    store.delete("pointers/vip");
    repairer.repairPointer("vip", null);
    assertContent("vip", 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedDamageIsFoundWithoutAUsableChecksum(boolean hasRandomEtags) {
    flipByte(readPointer().getData().getObjectKey(), 10);
    var verifier = new ObjectVerifier(replaceChecksums(store, hasRandomEtags), environment);

    assertThat(verifier.isDamaged(readPointer().getData())).isTrue();
  }

  @Test
  void anIntactObjectThatCountsAsCorruptWithoutChecksumsUndoesNoAddition() {
    LoadOptions addition = LoadOptions.DEFAULT.withLoadId("addition");
    long version = publisher.addIds("vip", IdSet.of(50), addition).version();
    ObjectStore damaging =
        replaceChecksums(damageReads(readPointer().getData().getObjectKey(), _ -> 1), false);
    var damaged = new Publisher(damaging, environment);

    assertFails(ErrorCode.CORRUPT_DATA, () -> damaged.publishSegment("vip", IdSet.of(1), REMOVING));
    assertFails(ErrorCode.CORRUPT_DATA, () -> damaged.deleteSegment("vip", LoadOptions.DEFAULT));
    assertThatThrownBy(() -> new PointerRepairer(damaging, environment).repairPointer("vip", null))
        .hasMessageContaining("damaged in transit")
        .hasMessageNotContaining("--object");
    assertContent("vip", 12, 50);

    publisher.publishSegment("vip", IdSet.of(1), REMOVING);
    assertThat(publisher.addIds("vip", IdSet.of(50), addition).version()).isEqualTo(version);
    assertContent("vip", 1);
  }

  @Test
  void intactRecordsThatCountAsCorruptWithoutChecksumsAreNotReplacedWithLostOnes() {
    store.delete(VersionRecord.getLoadKey("vip", "load-2"));
    List<ObjectSummary> before = store.list("");
    ObjectStore damaging = replaceChecksums(damageReads("history/vip/versions/2", _ -> 1), false);

    assertFails(
        ErrorCode.CORRUPT_DATA,
        () -> new PointerRepairer(damaging, environment).repairPointer("vip", null));

    assertThat(store.list("")).isEqualTo(before);
  }

  /** Damages the stored {@code key}, and returns a view in which it keeps its checksum. */
  private ObjectStore damageUnderOldChecksum(String key) {
    store.put("original", store.get(key).orElseThrow().content(), WriteCondition.NONE);
    flipByte(key, 10);
    return new InterceptingObjectStore(store) {
      @Override
      protected <T> T intercept(Operation operation, String name, Supplier<T> request) {
        return request.get();
      }

      @Override
      public Optional<ObjectChecksum> readChecksum(String name, StoreRetrier retrier) {
        return super.readChecksum(name.equals(key) ? "original" : name, retrier);
      }
    };
  }

  /** Returns a view whose objects have the checksum of another object, or none. */
  private ObjectStore replaceChecksums(ObjectStore target, boolean hasChecksums) {
    return new InterceptingObjectStore(target) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }

      @Override
      public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
        return hasChecksums ? super.readChecksum(firstKey, retrier) : Optional.empty();
      }
    };
  }

  private ObjectStore damageFirstReads(String prefix) {
    return damageReads(prefix, count -> count <= 30 ? 1 : 0);
  }

  private ObjectStore damageReads(String prefix, IntUnaryOperator masks) {
    return damageReads(prefix, 2, masks);
  }

  /**
   * XORs the 16 bits at {@code offsetFromEnd} of each response under {@code prefix} with the mask
   * for its 1-based number.
   */
  private ObjectStore damageReads(String prefix, int offsetFromEnd, IntUnaryOperator masks) {
    return new InterceptingObjectStore(store) {
      private int readCount;

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }

      @Override
      public Optional<StoredObject> get(String key) {
        Optional<StoredObject> object = super.get(key);
        object.ifPresent(read -> damageBytes(key, MemorySegment.ofArray(read.content())));
        return object;
      }

      @Override
      public void getRange(String key, long offset, MemorySegment destination) {
        super.getRange(key, offset, destination);
        damageBytes(key, destination);
      }

      @Override
      public InputStream openStream(String key) {
        return new ByteArrayInputStream(get(key).orElseThrow().content());
      }

      private void damageBytes(String key, MemorySegment response) {
        if (key.startsWith(prefix)) {
          MemorySegment bytes = response.asSlice(response.byteSize() - offsetFromEnd);
          int mask = masks.applyAsInt(++readCount);
          bytes.set(JAVA_BYTE, 0, (byte) (bytes.get(JAVA_BYTE, 0) ^ mask));
          bytes.set(JAVA_BYTE, 1, (byte) (bytes.get(JAVA_BYTE, 1) ^ (mask >> 8)));
        }
      }
    };
  }
}
