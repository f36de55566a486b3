package io.roost.faults.run;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/** Forwards a reader's advertised loopback port to its real one, and can cut that path. */
final class TcpProxy implements AutoCloseable {
  /** What happens to traffic. */
  enum Mode {
    FORWARD,
    /** Holds bytes back, as a network that drops packets does. */
    STALL,
    /** Closes a connection when it carries bytes. */
    DISCONNECT
  }

  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final ServerSocket listener = new ServerSocket(0, 256, HOST);
  private final int targetPort;
  private volatile Mode mode = Mode.FORWARD;

  TcpProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    startThread(this::acceptConnections);
  }

  String getAddress() {
    return HOST.getHostAddress() + ":" + listener.getLocalPort();
  }

  void setMode(Mode mode) {
    this.mode = mode;
  }

  private void startThread(Runnable task) {
    Thread.ofPlatform().daemon().name("proxy-" + targetPort).start(task);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        startThread(() -> forwardConnection(client));
      } catch (IOException _) {
        // The proxy was closed, or the client left before it was accepted.
      }
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        var target = new Socket(HOST, targetPort)) {
      startThread(() -> copyBytes(client, target));
      copyBytes(target, client);
    } catch (IOException _) {
      // The reader is down, which the client sees as a closed connection.
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[65_536];
      InputStream input = source.getInputStream();
      for (int length = input.read(buffer);
          length > 0 && mode != Mode.DISCONNECT;
          length = input.read(buffer)) {
        while (mode == Mode.STALL) {
          LockSupport.parkNanos(10_000_000);
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // Closing both sockets passes the failure on.
    }
  }

  @Override
  public void close() throws IOException {
    mode = Mode.DISCONNECT;
    listener.close();
  }
}
