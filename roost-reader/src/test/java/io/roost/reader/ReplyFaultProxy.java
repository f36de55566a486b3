package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.HostPort;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/** Forwards TCP connections to a reader, and can replace one reply. */
final class ReplyFaultProxy implements AutoCloseable {
  /** What happens to the client's connection after the replacement. */
  enum Ending {
    NONE,
    CLOSE,
    RESET,
    /** The rest of the real reply follows after {@link #STALL_DURATION}. */
    STALL
  }

  /** Exceeds the default read timeouts of Jedis and go-redis. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(4);

  private record Fault(String reply, Ending ending) {}

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
  private final AtomicReference<Fault> nextFault = new AtomicReference<>();
  private final ByteArrayOutputStream requests = new ByteArrayOutputStream();

  ReplyFaultProxy(HostPort reader) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(reader));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void replaceNextReply(String reply, Ending ending) {
    nextFault.set(new Fault(reply, ending));
  }

  String getRequests() {
    return requests.toString(UTF_8);
  }

  boolean hasPendingFault() {
    return nextFault.get() != null;
  }

  private void acceptConnections(HostPort reader) {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(reader.host(), reader.port());
        client.setTcpNoDelay(true);
        server.setTcpNoDelay(true);
        Thread.ofVirtual().start(() -> forwardRequests(client, server));
        Thread.ofVirtual().start(() -> forwardReplies(server, client));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private void forwardRequests(Socket client, Socket server) {
    try (server) {
      byte[] buffer = new byte[4096];
      for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
        requests.write(buffer, 0, length);
        server.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // The other direction has closed the sockets.
    }
  }

  private void forwardReplies(Socket server, Socket client) {
    byte[] buffer = new byte[4096];
    try (server;
        client) {
      InputStream replies = server.getInputStream();
      for (int length; (length = replies.read(buffer)) > 0; ) {
        Fault fault = nextFault.getAndSet(null);
        if (fault == null) {
          client.getOutputStream().write(buffer, 0, length);
          continue;
        }
        client.getOutputStream().write(fault.reply().getBytes(UTF_8));
        if (fault.ending() == Ending.STALL) {
          Thread.sleep(STALL_DURATION);
          int sentLength = fault.reply().length();
          client.getOutputStream().write(buffer, sentLength, length - sentLength);
        } else if (fault.ending() != Ending.NONE) {
          client.setSoLinger(fault.ending() == Ending.RESET, 0);
          return;
        }
      }
    } catch (IOException | InterruptedException _) {
      // The other direction has closed the sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
