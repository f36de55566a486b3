package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Damages one key of each kind, in each way, in a store that uses every feature and in its backup
 * location. The states that backups, restores and repairs then produce must answer as the original.
 */
class DamageMatrixTest extends BackupFixture {
  private static final List<String> SEGMENTS = List.of("events", "vip");
  private static final int EVENT_VERSION_COUNT = 270;

  /** The other prefixes are the state of no segment, and have tests of their own. */
  private static final List<String> DAMAGED_PREFIXES =
      List.of("data/", "pointers/", "settings/", "history/", "catalog/", "gc/");

  private static final List<String> OTHER_PREFIXES = List.of("guard/", "collectors/", "members/");

  enum Damage {
    CORRUPT,
    MISSING,
    OLD,
    UNREADABLE
  }

  private record Event(String loadId, int id, boolean isAddition, Instant asOf) {}

  private final Random random = new Random(1);
  private final List<Event> events = new ArrayList<>();
  private ObjectStore oldStore;
  private ObjectStore oldLocation;
  private Instant lateTime;
  private Map<String, List<String>> expected;

  @BeforeEach
  void runWorkload() {
    publisher.publishSegment("events", IdSet.of(), LoadOptions.DEFAULT.withAllowEmpty(true));
    publisher.updatePolicy(
        "events", policy -> policy.withChanges(null, null, true, Duration.ofDays(1), null));
    publisher.publishSegment("vip", IdSet.of(1, 2), LoadOptions.DEFAULT.withLoadId("export"));
    collector.collectGarbage();
    publishEvents(3);
    runCollections(14);
    publishEvents(3);
    createBackup();
    oldStore = cloneStore(store);
    oldLocation = cloneStore(location);
    runCollections(14);

    lateTime = Instant.ofEpochMilli(time.currentTimeMillis());
    publishEvents(EVENT_VERSION_COUNT);
    var _ = publisher.startLoad("vip", LoadOptions.DEFAULT.withLoadId("interrupted"));
    var _ = publisher.cancelLoad("vip", "cancelled");
    publisher.rollBackSegment("vip", 1, LoadOptions.DEFAULT);
    publisher.publishSegment("vip", IdSet.of(3), LoadOptions.DEFAULT.withLoadId("replacement"));
    for (int id = 10; id < 20; id++) {
      addIds(publisher, "vip", id);
    }
    publisher.updatePolicy("vip", policy -> policy.withChanges(0.5, null, null, null, null));
    runCollections(2);
    createBackup(store, location, new Backup.Options(2, false));
    expected = readAnswers(store);
  }

  @Test
  void theTableHasEveryKeyAndTheWorkloadEveryKind() {
    assertThat(listKeys(""))
        .allMatch(key ->
            Stream.concat(DAMAGED_PREFIXES.stream(), OTHER_PREFIXES.stream())
                .anyMatch(key::startsWith));
    assertThat(listKeys(VersionRecord.PREFIX).stream().map(HistoryKeyKind::of).distinct())
        .containsExactlyInAnyOrderElementsOf(
            EnumSet.complementOf(EnumSet.of(HistoryKeyKind.UNKNOWN)));
    assertThat(expected.get("vip"))
        .contains("cancelled: CONFLICT", "interrupted: CONFLICT", "event-10: 4");
    assertThat(expected.get("events")).noneMatch(answer -> answer.matches(".*: [A-Z_]+"));
  }

  @TestFactory
  Stream<DynamicTest> damageOfTheStore() {
    Map<String, List<String>> keysByKind =
        DAMAGED_PREFIXES.stream()
            .flatMap(prefix -> listKeys(prefix).stream())
            .collect(
                Collectors.groupingBy(
                    key -> key.replaceAll("\\b[0-9a-f]+\\b", "#"),
                    TreeMap::new,
                    Collectors.toList()));
    List<String> keys = new ArrayList<>();
    keysByKind.values().forEach(group -> keys.add(group.get(group.size() / 2)));
    for (String segment : SEGMENTS) {
      Pointer pointer = publisher.readPointer(segment);
      keys.add(pointer.getData().getObjectKey());
      keys.add(pointer.history().getLast().getKey());
    }
    return createTests(keys.stream().distinct().toList(), store, oldStore, this::checkStoreDamage);
  }

  @TestFactory
  Stream<DynamicTest> damageOfTheLocation() {
    List<String> keys = location.list("backup-").stream().map(ObjectSummary::key).toList();
    return createTests(keys, location, oldLocation, this::checkLocationDamage);
  }

  private interface DamageCheck {
    void checkDamage(String key, Damage damage, ObjectStore damaged);
  }

  private Stream<DynamicTest> createTests(
      List<String> keys, ObjectStore current, ObjectStore old, DamageCheck check) {
    return keys.stream()
        .flatMap(key ->
            Stream.of(Damage.values())
                .filter(damage -> damage != Damage.OLD || hasChanged(key, old, current))
                .map(damage ->
                    dynamicTest(
                        damage + " " + key,
                        () -> {
                          try {
                            check.checkDamage(
                                key, damage, damageKey(cloneStore(current), key, damage, old));
                          } catch (AssertionError | RuntimeException failure) {
                            throw new AssertionError(damage + " " + key + ": " + failure, failure);
                          }
                        })));
  }

  private void checkStoreDamage(String key, Damage damage, ObjectStore damaged) {
    String segment = SEGMENTS.stream().filter(key::contains).findAny().orElse("");
    for (boolean isFull : List.of(false, true)) {
      ObjectStore target = cloneStore(location);
      assertThat(createBackup(damaged, target, new Backup.Options(1, isFull)).errors())
          .allMatch(error -> error.startsWith("segment " + segment + ":"));
      assertThat(readAnswers(restoreAndVerify(target))).isEqualTo(expected);
    }

    // No other key names a start record, so only a backup shows that one is missing.
    boolean isDetectable =
        damage != Damage.MISSING || HistoryKeyKind.of(key) != HistoryKeyKind.START;
    if (isDetectable && passesVerification(damaged)) {
      ObjectStore copy = damage == Damage.UNREADABLE ? store : damaged;
      assertThat(readAnswers(copy, damage == Damage.UNREADABLE ? key : "")).isEqualTo(expected);
    }

    try {
      repairStore(damaged, segment);
    } catch (RoostException failure) {
      // The manual's step for a key that the store cannot read.
      assertThat(damage).as(failure.getMessage()).isEqualTo(Damage.UNREADABLE);
      assertThat(failure.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
      assertThat(key).doesNotStartWith(ObjectKey.PREFIX);
      damaged.delete(key);
      repairStore(damaged, segment);
    }
    assertThat(passesVerification(damaged)).isTrue();
    assertThat(readAnswers(damaged)).isEqualTo(expected);
  }

  private void checkLocationDamage(String key, Damage damage, ObjectStore damaged) {
    assertThat(createBackup(store, damaged, KEEP_ONE).errors()).isEmpty();
    assertThat(readAnswers(restoreAndVerify(damaged))).isEqualTo(expected);
  }

  private void repairStore(ObjectStore damaged, String segment) {
    if (segment.isEmpty()) {
      new CatalogWriter(damaged, environment).repairCatalog();
    } else {
      var repairer = new PointerRepairer(damaged, environment);
      repairer.setBackup(new SegmentBackups(location, environment, segment));
      assertThat(repairer.repairPointer(segment, null).lostKeys()).isEmpty();
    }
    var report = new StoreInspector(damaged, environment).verifySegments(List.of());
    if (report.errors().stream().anyMatch(error -> error.contains("store_unavailable"))) {
      throw new RoostException(ErrorCode.STORE_UNAVAILABLE, report.errors().getFirst());
    }
  }

  private boolean passesVerification(ObjectStore target) {
    try {
      return new StoreInspector(target, environment).verifySegments(List.of()).errors().isEmpty();
    } catch (RoostException _) {
      return false;
    }
  }

  private Map<String, List<String>> readAnswers(ObjectStore original) {
    return readAnswers(original, "");
  }

  /** Sends queries, repeated loads and a late event to a copy of {@code original}. */
  private Map<String, List<String>> readAnswers(ObjectStore original, String unreadableKey) {
    ObjectStore target = createUnreadableView(cloneStore(original), unreadableKey);
    var client = new Publisher(target, environment);
    List<String> eventAnswers = new ArrayList<>();
    eventAnswers.add(describeState(target, client, "events"));
    eventAnswers.add(
        describeAnswer(
            "history",
            () -> IdHistory.readPage(target, environment, "events", 1, 1000, Long.MAX_VALUE)));
    for (Event event : events.subList(events.size() - EVENT_VERSION_COUNT, events.size())) {
      eventAnswers.add(
          describeAnswer(event.loadId(), () -> publishBatch(client, List.of(event)).version()));
    }
    eventAnswers.add(
        describeAnswer(
            "late",
            () ->
                publishBatch(client, List.of(new Event("late", 1, true, lateTime)))
                    .getCardinality()));
    eventAnswers.add(describeState(target, client, "events"));

    List<String> vipAnswers = new ArrayList<>();
    vipAnswers.add(describeState(target, client, "vip"));
    for (String loadId : List.of("cancelled", "interrupted", "replacement")) {
      LoadOptions options = LoadOptions.DEFAULT.withLoadId(loadId).withOverridePolicy(true);
      vipAnswers.add(
          describeAnswer(
              loadId, () -> client.publishSegment("vip", IdSet.of(3), options).version()));
    }
    for (int id = 10; id < 20; id++) {
      IdSet ids = IdSet.of(id);
      LoadOptions options = LoadOptions.DEFAULT.withLoadId("event-" + id);
      vipAnswers.add(
          describeAnswer("event-" + id, () -> client.addIds("vip", ids, options).version()));
    }
    return Map.of("events", eventAnswers, "vip", vipAnswers);
  }

  private String describeState(ObjectStore target, Publisher client, String segment) {
    return describeAnswer(
        "state",
        () -> {
          Pointer pointer = client.readPointer(segment);
          return List.of(
              pointer.policy(),
              new ObjectLoader(target, environment).loadObject(pointer.getData()).getDescriptor());
        });
  }

  private static String describeAnswer(String name, Supplier<Object> request) {
    try {
      return name + ": " + request.get();
    } catch (RoostException failure) {
      return name + ": " + failure.getCode();
    }
  }

  /** Publishes {@code versionCount} versions, of which every tenth combines two events. */
  private void publishEvents(int versionCount) {
    for (int index = 0; index < versionCount; index++) {
      List<Event> batch = new ArrayList<>();
      for (int count = index % 10 == 0 ? 2 : 1; count > 0; count--) {
        time.sleep(Duration.ofMillis(1));
        batch.add(
            new Event(
                "event-" + (events.size() + batch.size()),
                2 * random.nextInt(10) + count,
                random.nextBoolean(),
                Instant.ofEpochMilli(time.currentTimeMillis())));
      }
      publishBatch(publisher, batch);
      events.addAll(batch);
    }
  }

  private static VersionRecord publishBatch(Publisher client, List<Event> batch) {
    List<PendingUpdate> updates = new ArrayList<>();
    for (Event event : batch) {
      IdSet ids = IdSet.of(event.id());
      updates.add(
          client.beginUpdate(
              "events", LoadOptions.DEFAULT.withLoadId(event.loadId()).withAllowEmpty(true)));
      client.setChange(
          updates.getLast(),
          IdUpdate.of(
              event.isAddition() ? ids : null, event.isAddition() ? null : ids, event.asOf()));
    }
    UpdateBatch combined = client.createBatch(updates.getFirst());
    updates.stream().skip(1).forEach(update -> assertThat(combined.tryAdd(update)).isTrue());
    combined.publishUpdates(() -> {});
    return updates.getLast().awaitResult();
  }

  private static boolean hasChanged(String key, ObjectStore old, ObjectStore current) {
    return old.get(key)
        .filter(
            object -> !Arrays.equals(object.content(), current.get(key).orElseThrow().content()))
        .isPresent();
  }

  private static ObjectStore damageKey(
      ObjectStore target, String key, Damage damage, ObjectStore old) {
    switch (damage) {
      case CORRUPT -> {
        if (target.get(key).orElseThrow().content().length == 0) {
          target.put(key, new byte[1], WriteCondition.NONE);
        } else {
          invertBit(target, key);
        }
      }
      case MISSING -> target.delete(key);
      case OLD -> target.put(key, old.get(key).orElseThrow().content(), WriteCondition.NONE);
      case UNREADABLE -> {
        return createUnreadableView(target, key);
      }
    }
    return target;
  }

  /** Keeps the URL and the modification times, so that the copy does not count as restored. */
  private ObjectStore cloneStore(ObjectStore source) {
    var writeTime = new AtomicReference<Instant>();
    ObjectStore copy =
        new InMemoryObjectStore(() ->
            writeTime.get() == null
                ? Instant.ofEpochMilli(time.currentTimeMillis())
                : writeTime.get());
    for (ObjectSummary listed : source.list("")) {
      writeTime.set(listed.lastModified());
      byte[] content;
      try {
        content = source.get(listed.key()).map(StoredObject::content).orElseThrow();
      } catch (RoostException _) {
        continue; // An operator deletes an unreadable key that makes a request fail.
      }
      copy.put(listed.key(), content, WriteCondition.NONE);
    }
    writeTime.set(null);
    return source.getUrl().equals(copy.getUrl()) ? copy : renameStore(copy);
  }
}
