package io.roost.cli;

import io.roost.cli.query.QueryCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * The run from which {@code bin/roost} creates the JVM's ahead-of-time cache. It sends queries to a
 * socket of its own, which closes each connection; that loads nearly every class of a real query.
 */
final class StartupTraining {
  private StartupTraining() {}

  static void main() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.ofPlatform().daemon().start(() -> closeConnections(server));
      String reader = "127.0.0.1:" + server.getLocalPort();
      runCommand("contains", "a AND b", "1", "--token", "", "--reader", reader);
      runCommand("export", "a", "--token", "", "--reader", reader);
    }
    QueryCommand.formatJsonObject(json -> json.writeNumberProperty("count", 1L));
  }

  private static void runCommand(String... arguments) {
    Main.createCommandLine(arguments).execute(arguments);
  }

  private static void closeConnections(ServerSocket server) {
    try {
      while (true) {
        server.accept().close();
      }
    } catch (IOException ignored) {
      // The server socket is closed when the training ends.
    }
  }
}
