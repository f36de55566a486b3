package io.roost.cli.dev;

import io.roost.cli.options.ClientOptions;
import io.roost.cli.options.DevCluster;
import io.roost.cli.options.Sizes;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    showDefaultValues = true,
    description = "Run a local cluster until interrupted. Other commands then need no flags.")
final class DevCommand implements Callable<Integer> {
  private static final int MAX_READER_COUNT = 256;
  private static final int WRITER_PORT_OFFSET = -1;
  private static final int STORE_PORT_OFFSET = -2;

  @Option(names = "--readers", paramLabel = "N", description = "The number of readers.")
  private int readerCount = 2;

  @Option(names = "--memory-limit", paramLabel = "SIZE", description = "Each reader's limit.")
  private String memoryLimit = "512MiB";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first reader's port. More readers count up from it; the writer and the store use"
              + " the two ports below it. 0 selects free ports.")
  private int firstReaderPort = ClientOptions.DEFAULT_READER_PORT;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Keep the store's data here. Without it, the data is deleted on exit.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--store-latency",
      paramLabel = "MIN-MAX",
      description = "The store's simulated latency in milliseconds, or 0.")
  private String storeLatency = "20-80";

  @Option(names = "--no-writer", description = "Start no writer, and so no garbage collector.")
  private boolean omitsWriter;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Arguments.checkRange("--readers", readerCount, 1, MAX_READER_COUNT);
    Sizes.parseSize("--memory-limit", memoryLimit);
    if (firstReaderPort != LocalCluster.ANY_PORT) {
      Arguments.checkRange("--port", firstReaderPort, 1 - STORE_PORT_OFFSET, 65_536 - readerCount);
    }
    try (FileChannel stateFile = DevCluster.lockStateFile();
        var cluster = new TemporaryCluster("roost-dev-")) {
      System.err.println("Starting a local cluster. Logs are in " + cluster.directory + ".");
      List<ManagedProcess> services = startServices(cluster);
      List<HostPort> readers =
          cluster.services.getReaderAddresses().stream().map(HostPort::parse).toList();
      new DevCluster(cluster.services.getStore().getUri().toString(), readers).writeTo(stateFile);
      printSummary(services);
      reportExits(services);
    }
    return 1;
  }

  private List<ManagedProcess> startServices(TemporaryCluster cluster) {
    List<ManagedProcess> services = new ArrayList<>();
    Path storeDirectory = dataDirectory != null ? dataDirectory : cluster.directory.resolve("data");
    services.add(
        cluster.services.startStore(
            storeDirectory, getPort(STORE_PORT_OFFSET), List.of("--latency", storeLatency)));
    for (int i = 0; i < readerCount; i++) {
      services.add(
          cluster.services.launchReader(getPort(i), List.of("--memory-limit", memoryLimit)));
    }
    if (!omitsWriter) {
      services.add(cluster.services.startWriter(getPort(WRITER_PORT_OFFSET), List.of()));
    }
    services.forEach(ManagedProcess::waitUntilReady);
    return services;
  }

  private int getPort(int offset) {
    return firstReaderPort == LocalCluster.ANY_PORT ? firstReaderPort : firstReaderPort + offset;
  }

  private void printSummary(List<ManagedProcess> services) {
    for (ManagedProcess service : services) {
      System.out.printf(
          "%-10s %s  (pid %d)%n", service.getName(), service.getUri(), service.getPid());
    }
    System.out.printf(
        """

        Ready. The bucket is %s; its data is %s. In another terminal, try:
          seq 1 1000 | roost publish vip -
          roost contains vip 7 7000
        Press Ctrl-C to stop.
        """,
        LocalCluster.STORE_URL,
        dataDirectory == null ? "deleted on exit" : "kept in " + dataDirectory);
  }

  /** Returns when no service is left. One exit is not fatal, so that users can try a failover. */
  private static void reportExits(List<ManagedProcess> running) throws InterruptedException {
    var isStopping = new AtomicBoolean();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> isStopping.set(true)));
    while (!running.isEmpty()) {
      Thread.sleep(Duration.ofSeconds(1));
      for (ManagedProcess service : List.copyOf(running)) {
        if (!service.isAlive() && !isStopping.get()) {
          running.remove(service);
          System.err.println(service.getName() + " has exited. See " + service.getLogFile() + ".");
        }
      }
    }
  }
}
