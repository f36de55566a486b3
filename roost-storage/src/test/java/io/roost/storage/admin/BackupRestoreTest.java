package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.DamageFixture;
import io.roost.storage.ObjectKey;
import io.roost.storage.RestoreGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows the manual's restore procedure for backups that were copied during additions. */
class BackupRestoreTest extends DamageFixture {
  private static final Pattern FIRST_CANDIDATE = Pattern.compile("--object: (data/[^ ,]+)");

  enum KeyOrder {
    ASCENDING,
    DESCENDING,
    RANDOM
  }

  private final ObjectStore source = new InMemoryObjectStore(store::getStoreTime);
  private final Publisher sourcePublisher = new Publisher(source, environment);
  private int lastId;

  static Stream<Arguments> listBackups() {
    return Stream.of(KeyOrder.values())
        .flatMap(order ->
            IntStream.range(0, Integer.getInteger("backup.seedCount", 15))
                .mapToObj(seed -> Arguments.of(order, seed)));
  }

  @ParameterizedTest
  @MethodSource("listBackups")
  void repairedBackupVerifiesAndAppliesEveryReplayedAddition(KeyOrder order, int seed) {
    copyDuringAdditions(order, new SplittableRandom(seed));

    catalogWriter.rebuildCatalog();
    if (!inspector.verifySegments(List.of()).errors().isEmpty()) {
      var _ = repairSegment();
    }
    assertVerifies();
    assertThat(inspector.readHistory("vip", 1000)).hasSize((int) readPointer().getVersion());

    IntStream.rangeClosed(1, lastId).forEach(id -> addId(publisher, id));
    runCollections(3);
    assertContent("vip", IntStream.rangeClosed(0, lastId).toArray());
    assertVerifies();
  }

  @ParameterizedTest
  @MethodSource("listBackups")
  void replayWithNewLoadIdsReproducesAdditionsAndRollbacks(KeyOrder order, int seed) {
    copyDuringAdditions(order, new SplittableRandom(seed));
    // One rollback to a version that the copy has, and one to a version of the replay.
    sourcePublisher.rollBackSegment("vip", 20, LoadOptions.DEFAULT);
    long targetVersion = addId(sourcePublisher, ++lastId);
    addId(sourcePublisher, ++lastId);
    long lastVersion =
        sourcePublisher.rollBackSegment("vip", targetVersion, LoadOptions.DEFAULT).version();
    var _ = new RestoreGuard(store, environment.createRetrier()).finishRestore(true, environment);
    catalogWriter.rebuildCatalog();
    Optional<String> objectKey =
        inspector.verifySegments(List.of()).errors().isEmpty() ? Optional.empty() : repairSegment();
    long copiedVersion =
        objectKey
            .flatMap(ObjectKey::parse)
            .map(ObjectKey::version)
            .orElseGet(this::findLatestCopiedVersion);

    Map<Long, Long> replayedVersions = new HashMap<>();
    for (long version = copiedVersion + 1; version <= lastVersion; version++) {
      replayedVersions.put(version, replayLoad(version, replayedVersions));
      assertThat(readPointer().getData().object())
          .isEqualTo(readSourceRecord(version).data().object());
    }

    assertThat(replayedVersions).containsKey(targetVersion);
    assertVerifies();
  }

  private long findLatestCopiedVersion() {
    return inspector.readHistory("vip", 1000).stream()
        .map(StoreInspector.HistoryEntry::record)
        .filter(record -> !record.isLost() && !record.source().equals(VersionRecord.REPAIR_SOURCE))
        .findFirst()
        .orElseThrow()
        .version();
  }

  private VersionRecord readSourceRecord(long version) {
    return new MetadataReader(source).findArchivedRecord("vip", version).orElseThrow();
  }

  /** Repeats the load of the source's {@code version} under a generated load id. */
  private long replayLoad(long version, Map<Long, Long> replayedVersions) {
    VersionRecord original = readSourceRecord(version);
    OptionalLong target = VersionKind.findRollbackTarget(original);
    if (target.isPresent()) {
      return replayRollback(target.getAsLong(), replayedVersions);
    }
    int id = Integer.parseInt(original.loadId().substring("event-".length()));
    return publisher.addIds("vip", IdSet.of(id), LoadOptions.DEFAULT).version();
  }

  private long replayRollback(long targetVersion, Map<Long, Long> replayedVersions) {
    try {
      long version = replayedVersions.getOrDefault(targetVersion, targetVersion);
      return publisher.rollBackSegment("vip", version, LoadOptions.DEFAULT).version();
    } catch (RoostException failure) {
      assertThat(failure.getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
      replayRollback(targetVersion - 1, replayedVersions);
      return replayLoad(targetVersion, replayedVersions);
    }
  }

  /** A key that appears behind the copy's position is missed. */
  private void copyDuringAdditions(KeyOrder order, RandomGenerator random) {
    sourcePublisher.publishSegment("vip", IdSet.of(0));
    while (lastId < 20) {
      addId(sourcePublisher, ++lastId);
    }
    Map<String, Long> ranks = new HashMap<>();
    Comparator<String> comparator =
        switch (order) {
          case ASCENDING -> Comparator.naturalOrder();
          case DESCENDING -> Comparator.reverseOrder();
          case RANDOM ->
              Comparator.comparing(key -> ranks.computeIfAbsent(key, _ -> random.nextLong()));
        };
    TreeSet<String> keys = new TreeSet<>(comparator);
    int burstLength = random.nextInt(1, 13);
    source.list("").stream().map(ObjectSummary::key).forEach(keys::add);
    for (String key = keys.getFirst(); key != null; key = keys.higher(key)) {
      if (lastId < 100 && (key.equals(POINTER_KEY) || random.nextInt(6 * burstLength) == 0)) {
        IntStream.range(0, burstLength).forEach(_ -> publishToSource(random));
        source.list("").stream().map(ObjectSummary::key).forEach(keys::add);
      }
      store.put(key, source.get(key).orElseThrow().content(), WriteCondition.NONE);
    }
  }

  private void publishToSource(RandomGenerator random) {
    long version = addId(sourcePublisher, ++lastId);
    if (random.nextInt(20) == 0) {
      sourcePublisher.rollBackSegment("vip", version - 3, LoadOptions.DEFAULT);
    }
  }

  /** Returns the key that the repair needed as {@code --object}. */
  private Optional<String> repairSegment() {
    PointerRepairer repairer = new PointerRepairer(store, environment);
    try {
      repairer.repairPointer("vip", null);
      return Optional.empty();
    } catch (RoostException failure) {
      Matcher candidate = FIRST_CANDIDATE.matcher(failure.getMessage());
      assertThat(candidate.find()).as(failure.getMessage()).isTrue();
      repairer.repairPointer("vip", candidate.group(1));
      return Optional.of(candidate.group(1));
    }
  }

  private static long addId(Publisher target, int id) {
    return target
        .addIds("vip", IdSet.of(id), LoadOptions.DEFAULT.withLoadId("event-" + id))
        .version();
  }
}
