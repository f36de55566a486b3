package io.roost.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * The run from which {@code bin/roost} creates the JVM's ahead-of-time cache. It sends a query to a
 * socket of its own, which closes the connection; that loads nearly every class of a real query.
 */
final class StartupTraining {
  private static final int ACCEPT_TIMEOUT_MILLIS = 60_000;

  private StartupTraining() {}

  static void main() throws IOException, InterruptedException {
    try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String[] arguments = {
        "contains", "a AND b", "1", "--token", "", "--reader", "127.0.0.1:" + server.getLocalPort()
      };
      Thread query =
          Thread.ofPlatform().start(() -> Main.createCommandLine(arguments).execute(arguments));
      server.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
      server.accept().close();
      query.join();
    }
  }
}
