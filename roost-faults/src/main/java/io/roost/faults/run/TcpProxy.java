package io.roost.faults.run;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Forwards a loopback address to a service's real port, and can cut that path. */
final class TcpProxy implements AutoCloseable {
  /** What happens to traffic. */
  enum Mode {
    FORWARD,
    /** Forwards 200 kB a second on each connection. */
    THROTTLE,
    /** Holds bytes back, as a network that drops packets does. */
    STALL,
    /** Closes a connection when it carries bytes. */
    DISCONNECT
  }

  static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final ServerSocket listener;
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final int targetPort;
  private final Supplier<Mode> modeSource;

  TcpProxy(InetAddress host, int port, int targetPort, Supplier<Mode> modeSource)
      throws IOException {
    listener = new ServerSocket(port, 256, host);
    this.targetPort = targetPort;
    this.modeSource = modeSource;
    startThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private Mode getMode() {
    return listener.isClosed() ? Mode.DISCONNECT : modeSource.get();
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
      clients.add(client);
      startThread(() -> copyBytes(client, target));
      copyBytes(target, client);
    } catch (IOException _) {
      // The service is down, which the client sees as a closed connection.
    } finally {
      clients.remove(client);
    }
  }

  /** Closes the current connections, including idle ones. */
  void closeConnections() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[65_536];
      InputStream input = source.getInputStream();
      for (int length = input.read(buffer);
          length > 0 && getMode() != Mode.DISCONNECT;
          length = input.read(buffer)) {
        while (getMode() == Mode.STALL) {
          LockSupport.parkNanos(10_000_000);
        }
        int offset = 0;
        for (; getMode() == Mode.THROTTLE && length - offset > 4000; offset += 4000) {
          destination.getOutputStream().write(buffer, offset, 4000);
          LockSupport.parkNanos(20_000_000);
        }
        destination.getOutputStream().write(buffer, offset, length - offset);
      }
    } catch (IOException _) {
      // Closing both sockets passes the failure on.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
