package io.roost.faults.run;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import io.roost.storage.ObjectKey;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.store.ObjectSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Faults of the store. One runs at a time, since a restart or a second rule would end an outage.
 */
record StoreFaults(Testbed testbed, QueryLoad queries, SplittableRandom random) {
  private static final int DAMAGED_BYTE_INTERVAL = 4096;
  private static final int DAMAGED_RUN_LENGTH = 256;
  private static final int RETENTION_JUMP_SECONDS = 660;
  private static final int MAX_MARK_POLL_COUNT = 240;

  List<FaultAction> listFaults() {
    List<FaultAction> faults = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      faults.add(duration -> failRequests(fault, duration));
    }
    for (Fault fault : List.of(Fault.OUTAGE, Fault.LOST_REQUEST)) {
      faults.add(duration ->
          cutStore("all-clients-" + formatName(fault), fault, Trace.ANY_READER, duration));
      faults.add(duration ->
          cutStore(
              "one-reader-" + formatName(fault),
              fault,
              random.nextInt(testbed.readers.size()),
              duration));
    }
    faults.add(duration -> pauseStore("store-pause", duration));
    faults.add(duration -> failPublishStep("uploads", Fault.OUTAGE, "data/", duration));
    faults.add(duration -> failPublishStep("swaps", Fault.LATE_APPLY, "pointers/", duration));
    faults.add(duration -> failPublishStep("announcements", Fault.OUTAGE, "catalog/", duration));
    faults.add(this::cutOffWriter);
    faults.add(this::killStore);
    faults.add(this::damageObject);
    faults.add(
        testbed.nameFault(
            "change-sets-damaged", new ChangeSetFaults(testbed, random)::damageChangeSets));
    faults.add(
        testbed.nameFault(
            "store-rate-and-bandwidth-limit", Event.Effect.READ_FAILURE, this::limitStore));
    faults.add(
        testbed.nameFault(
            "store-clock-jump", _ -> testbed.shiftStoreClock(random.nextBoolean() ? 5 : -5)));
    return faults;
  }

  /**
   * Moves only the store's clock past the retention time of the first marks, which must delete
   * nothing. The jump counts toward retention only afterwards, once collectors' clocks may jump
   * too.
   */
  void jumpPastRetention() throws IOException, InterruptedException {
    for (int pollCount = 1;
        testbed.backups.listKeys(RetentionMark.PREFIX).stream()
            .map(RetentionMark::parseKey)
            .allMatch(Optional::isEmpty);
        pollCount++) {
      if (pollCount == MAX_MARK_POLL_COUNT) {
        throw new IOException("No collector wrote a mark within " + pollCount + " polls");
      }
      Thread.sleep(500);
    }
    testbed.recordFault(
        "store-clock-jump-past-retention",
        Event.Effect.NONE,
        Trace.ANY_READER,
        () -> {
          testbed.clocks.advanceClock("store", RETENTION_JUMP_SECONDS);
          Thread.sleep(Testbed.TWO_COLLECTIONS_DURATION);
          testbed.recordStoreClockShift(RETENTION_JUMP_SECONDS);
        });
  }

  static String formatName(Fault fault) {
    return fault.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private void failRequests(Fault fault, Duration duration)
      throws IOException, InterruptedException {
    FaultRule rule =
        FaultRule.of(fault, random.nextDouble(0.05, 0.5))
            .withDelayMillis(random.nextInt(200, 4000));
    Event.Effect effect =
        fault == Fault.CORRUPT_BODY ? Event.Effect.CORRUPTION : Event.Effect.READ_FAILURE;
    applyRule("some-requests-" + formatName(fault), effect, rule, duration);
  }

  /** Fails one step of every publish through a writer while the other steps keep working. */
  private void failPublishStep(String step, Fault fault, String keyPrefix, Duration duration) {
    try (var rules = new TaskGroup()) {
      for (ManagedProcess writer : testbed.writers) {
        String name = writer.getName() + "-" + step + "-" + formatName(fault);
        FaultRule rule =
            FaultRule.of(fault, 1).withClient(writer.getName()).withKeyPrefix(keyPrefix);
        rules.startTask(
            name,
            () ->
                applyRule(
                    name, Event.Effect.NONE, rule, duration.plus(FaultAction.FRESHNESS_LIMIT)));
      }
    }
  }

  private void cutOffWriter(Duration duration) throws IOException, InterruptedException {
    ManagedProcess writer = testbed.writers.get(random.nextInt(testbed.writers.size()));
    applyRule(
        "one-writer-lost-request",
        Event.Effect.NONE,
        FaultRule.of(Fault.LOST_REQUEST, 1).withClient(writer.getName()),
        duration.plus(FaultAction.FRESHNESS_LIMIT));
  }

  void applyRule(String name, Event.Effect effect, FaultRule rule, Duration duration)
      throws IOException, InterruptedException {
    testbed.recordFault(
        name,
        effect,
        Trace.ANY_READER,
        () -> {
          testbed.storeControl.addFault(rule);
          Thread.sleep(duration);
          testbed.storeControl.removeFault(rule);
        });
  }

  void cutStore(String name, Fault fault, int readerIndex, Duration duration)
      throws IOException, InterruptedException {
    FaultRule rule =
        FaultRule.of(fault, 1)
            .withClient(
                readerIndex == Trace.ANY_READER ? "" : testbed.readers.get(readerIndex).getName());
    testbed.storeControl.addFault(rule);
    recordOutage(name, readerIndex, duration);
    testbed.storeControl.removeFault(rule);
  }

  void pauseStore(String name, Duration duration) throws IOException, InterruptedException {
    testbed.store.pause();
    recordOutage(name, Trace.ANY_READER, duration);
    testbed.store.resume();
  }

  private void killStore(Duration duration) throws IOException, InterruptedException {
    testbed.killService(testbed.store);
    recordOutage("store-kill", Trace.ANY_READER, duration);
    testbed.startService(testbed.store);
  }

  private void recordOutage(String name, int readerIndex, Duration duration)
      throws IOException, InterruptedException {
    testbed.recordFault(
        name,
        Event.Effect.OUTAGE,
        readerIndex,
        () -> Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT)));
  }

  private void limitStore(Duration duration) throws InterruptedException {
    StoreSettings settings = StoreSettings.DEFAULT.withShortPages();
    testbed.storeControl.setSettings(
        settings.withRateLimits(150, 20).withBandwidth(2_000_000).withLatency(50, 400));
    Thread.sleep(duration);
    testbed.storeControl.setSettings(settings);
  }

  /**
   * Inverts bytes of the newest object of a segment that readers keep fetching, then restores it.
   */
  private void damageObject(Duration duration) throws IOException, InterruptedException {
    String name = Segment.ALL.get(random.nextInt(Segment.HOT_COUNT, Segment.HUGE_INDEX)).name();
    String key =
        testbed.backups.listObjects("data/").stream()
            .filter(object ->
                ObjectKey.parse(object.key()).map(ObjectKey::segment).equals(Optional.of(name)))
            .max(Comparator.comparing(ObjectSummary::lastModified))
            .map(ObjectSummary::key)
            .orElseThrow(() -> new IOException("The store has no object of segment " + name));
    Map<String, byte[]> backup = testbed.backups.copyObjects(List.of(key));
    byte[] original = backup.get(key);
    if (original == null) {
      return; // The object had lost a race, and a collector deleted it.
    }
    byte[] damaged = original.clone();
    for (int offset = 0; offset < damaged.length * 0.9; offset += DAMAGED_BYTE_INTERVAL) {
      int start = offset + random.nextInt(DAMAGED_BYTE_INTERVAL - DAMAGED_RUN_LENGTH);
      for (int index = start; index < start + DAMAGED_RUN_LENGTH; index++) {
        damaged[index] ^= (byte) 0xFF;
      }
    }
    testbed.recordFault(
        "stored-object-corrupt",
        Event.Effect.CORRUPTION,
        Trace.ANY_READER,
        () -> {
          testbed.backups.restoreObjects(backup.keySet(), Map.of(key, damaged));
          try (var batches = new TaskGroup()) {
            queries.startColdBatches(batches);
            Thread.sleep(duration.plusSeconds(1));
          }
          testbed.backups.restoreObjects(backup.keySet(), backup);
        });
  }
}
