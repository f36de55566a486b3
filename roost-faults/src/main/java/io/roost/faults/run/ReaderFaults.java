package io.roost.faults.run;

import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Faults of reader processes, their network and their clients. One runs at a time. */
record ReaderFaults(Testbed testbed, QueryLoad queries, SplittableRandom random) {
  private static final int STALLED_CLIENT_COUNT = 16;

  List<FaultAction> listFaults() {
    var processFaults = new ProcessFaults(testbed, "reader", testbed.readers, random);
    List<FaultAction> faults = new ArrayList<>(processFaults.listFaults(Event.Effect.RESTART));
    faults.add(
        testbed.nameFault(
            "peers-cut-from-one-reader",
            duration -> cutPeers(List.of(testbed.proxies.get(chooseReader())), duration)));
    faults.add(
        testbed.nameFault(
            "peers-cut-from-all-readers", duration -> cutPeers(testbed.proxies, duration)));
    faults.add(testbed.nameFault("query-flood", this::floodReader));
    faults.add(testbed.nameFault("clients-stop-reading", this::stallClients));
    return faults;
  }

  private int chooseReader() {
    return random.nextInt(testbed.readers.size());
  }

  private void cutPeers(List<TcpProxy> proxies, Duration duration) throws InterruptedException {
    proxies.forEach(proxy ->
        proxy.setMode(random.nextBoolean() ? TcpProxy.Mode.STALL : TcpProxy.Mode.DISCONNECT));
    Thread.sleep(duration);
    proxies.forEach(proxy -> proxy.setMode(TcpProxy.Mode.FORWARD));
  }

  private void floodReader(Duration duration) throws InterruptedException {
    try (var flood = new TaskGroup()) {
      queries.startFlood(flood, chooseReader());
      Thread.sleep(duration);
    }
  }

  private void stallClients(Duration duration) {
    URI reader = testbed.readers.get(chooseReader()).getUri();
    String request =
        "GET /v1/export?q=" + Segment.ALL.getLast().name() + " HTTP/1.1\r\nHost: reader\r\n\r\n";
    try (var clients = new TaskGroup()) {
      for (int index = 0; index < STALLED_CLIENT_COUNT; index++) {
        clients.startTask(
            "stalled-client",
            () -> {
              try (var socket =
                  new Socket(InetAddress.ofLiteral(reader.getHost()), reader.getPort())) {
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
                Thread.sleep(duration);
              }
            });
      }
    }
  }
}
