package io.roost.bench.valkey;

import io.roost.bench.driver.Fleet;
import io.roost.bench.driver.FleetMonitor;
import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.driver.ReaderHttpClient;
import io.roost.bench.driver.Zones;
import io.roost.bench.local.LocalFleet;
import io.roost.bench.report.Metric;
import io.roost.bench.workload.Query;
import io.roost.client.RoostClient;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Readers that hold the comparison's operands, and each protocol's way to check them. */
final class RoostTarget implements AutoCloseable {
  private final Query query;
  private final LocalProcesses processes;
  private final List<HostPort> readers;
  private final RoostClient client;
  private final ReaderHttpClient http = new ReaderHttpClient(null);

  RoostTarget(LocalFleet fleet, Query query) throws IOException {
    this.query = query;
    fleet.startStore(query.operands());
    processes = fleet.startServers(new Zones(1));
    Fleet addresses = fleet.getAddresses(processes, List.of());
    readers = addresses.readers();
    client = addresses.createClientBuilder().connect();
  }

  long readCpuMicros() {
    return LocalProcesses.sumCpuMicros(processes.readers());
  }

  long readCounter(Metric metric) {
    return readers.stream()
        .mapToLong(reader -> FleetMonitor.readCounter(http, reader, metric))
        .sum();
  }

  CheckSession openNativeSession() {
    return ids -> client.containsEach(query.expression(), ids).getValue();
  }

  /** Sends each id as an asynchronous check of its own. All callers share one client. */
  CheckSession openSingleCheckSession() {
    return ids -> {
      var answers =
          Arrays.stream(ids).mapToObj(id -> client.containsAsync(query.expression(), id)).toList();
      boolean[] members = new boolean[ids.length];
      // The last answer first, so that this thread is woken about once.
      for (int index = ids.length - 1; index >= 0; index--) {
        members[index] = answers.get(index).join().getValue();
      }
      return members;
    };
  }

  CheckSession openHttpSession(int callerIndex) {
    return ids -> http.sendCheck(getReader(callerIndex), query, ids).join().members();
  }

  CheckSession openRespSession(int callerIndex) throws IOException {
    return RespConnection.openSession(
        getReader(callerIndex),
        (connection, ids) -> {
          List<Object> command = new ArrayList<>(List.of("SMISMEMBER", query.expression()));
          Arrays.stream(ids).forEach(command::add);
          connection.writeCommand(command);
          connection.flush();
          return connection.readBits();
        });
  }

  private HostPort getReader(int callerIndex) {
    return readers.get(callerIndex % readers.size());
  }

  @Override
  public void close() {
    http.close();
    client.close();
  }
}
