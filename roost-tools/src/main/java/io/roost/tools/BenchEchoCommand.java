package io.roost.tools;

import io.roost.bench.stub.EchoHandler;
import io.roost.bench.stub.StubServer;
import io.roost.protocol.HostPort;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "echo",
    description =
        "Runs an echo server for 'roost bench drive --echo'. Start one beside each reader.")
final class BenchEchoCommand implements Runnable {
  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private HostPort address = new HostPort("127.0.0.1", 7398);

  @Override
  public void run() {
    try (StubServer server = EchoHandler.startServer(address)) {
      System.out.println("Listening on " + server.getAddress());
      server.waitUntilClosed();
    }
  }
}
