package io.roost.faults.run;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Faults of reader processes, their network, their clients and the catalog that they start from.
 * One runs at a time.
 */
record ReaderFaults(Testbed testbed, QueryLoad queries, SplittableRandom random) {
  private static final int STALLED_CLIENT_COUNT = 16;
  private static final Duration RESTORE_INTERVAL = Duration.ofMillis(500);

  List<FaultAction> listFaults() {
    var processFaults = new ProcessFaults(testbed, "reader", testbed.readers, random);
    List<FaultAction> faults = new ArrayList<>(processFaults.listFaults(Event.Effect.RESTART));
    faults.add(
        testbed.nameFault(
            "peers-cut-from-one-reader",
            Event.Effect.NETWORK_CUT,
            duration -> cutPeers(IntStream.of(chooseReader()), duration)));
    faults.add(
        testbed.nameFault(
            "peers-cut-from-all-readers",
            Event.Effect.NETWORK_CUT,
            duration -> cutPeers(IntStream.range(0, testbed.readers.size()), duration)));
    faults.add(duration -> floodReader("query-flood", queries::startFlood, duration));
    faults.add(duration -> floodReader("batch-flood", queries::startBatchFlood, duration));
    faults.add(
        duration -> restoreCatalog("catalog-head-restored", CatalogFaults.HEAD_KEY, duration));
    faults.add(duration -> restoreCatalog("catalog-restored", "catalog/", duration));
    faults.add(testbed.nameFault("clients-stop-reading", this::stallClients));
    return faults;
  }

  private int chooseReader() {
    return random.nextInt(testbed.readers.size());
  }

  /** Cuts the advertised addresses of the readers at {@code indexes}, for clients too. */
  private void cutPeers(IntStream indexes, Duration duration)
      throws IOException, InterruptedException {
    Map<Integer, TcpProxy.Mode> modeByReader = new HashMap<>();
    indexes.forEach(index ->
        modeByReader.put(
            index, random.nextBoolean() ? TcpProxy.Mode.STALL : TcpProxy.Mode.DISCONNECT));
    testbed.network.applyRule(
        (_, index) -> modeByReader.getOrDefault(index, TcpProxy.Mode.FORWARD),
        () -> Thread.sleep(duration));
  }

  private void floodReader(String name, ObjIntConsumer<TaskGroup> floodStarter, Duration duration)
      throws IOException, InterruptedException {
    int readerIndex = chooseReader();
    testbed.recordFault(
        name,
        Event.Effect.FLOOD,
        readerIndex,
        () -> {
          try (var flood = new TaskGroup()) {
            floodStarter.accept(flood, readerIndex);
            Thread.sleep(duration);
          }
        });
  }

  /**
   * Restores an old copy of the keys under {@code prefix} while one reader starts and the others
   * run. Writers repair the catalog faster than a JVM starts, so the restore is repeated until the
   * reader accepts connections.
   */
  private void restoreCatalog(String name, String prefix, Duration duration)
      throws IOException, InterruptedException {
    BackupClient backups = testbed.backups;
    Map<String, byte[]> backup = backups.copyObjects(backups.listKeys(prefix));
    Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT));
    int readerIndex = chooseReader();
    ManagedProcess reader = testbed.readers.get(readerIndex);
    testbed.recordFault(
        name,
        Event.Effect.RESTART,
        readerIndex,
        () -> {
          testbed.killService(reader);
          reader.start();
          do {
            Set<String> keys = new HashSet<>(backups.listKeys(prefix));
            keys.addAll(backup.keySet());
            backups.restoreObjects(keys, backup);
            Thread.sleep(RESTORE_INTERVAL);
          } while (reader.isAlive() && !reader.isListening());
          reader.waitUntilReady();
        });
  }

  private void stallClients(Duration duration) {
    URI reader = testbed.readers.get(chooseReader()).getUri();
    String request =
        "GET /v1/export?q=%s HTTP/1.1\r\nHost: reader\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(Segment.ALL.getLast().name(), ClusterAccess.READ_TOKEN);
    try (var clients = new TaskGroup()) {
      for (int index = 0; index < STALLED_CLIENT_COUNT; index++) {
        clients.startTask(
            "stalled-client",
            () -> {
              try (var socket = ClusterAccess.openSocket(reader)) {
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
                Thread.sleep(duration);
              }
            });
      }
    }
  }
}
