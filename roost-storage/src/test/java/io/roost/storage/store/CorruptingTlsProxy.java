package io.roost.storage.store;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Terminates TLS before a loopback port, and changes each {@link #MARKER} byte of a request. */
final class CorruptingTlsProxy implements AutoCloseable {
  /** Occurs in no request line or header. */
  static final byte MARKER = -1;

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ServerSocket listener;

  CorruptingTlsProxy(TestCertificate certificate, int upstreamPort) throws IOException {
    listener = certificate.socketFactory().createServerSocket(0, 8, LOOPBACK);
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            var _ = threads.submit(() -> forwardConnection(client, upstreamPort));
          }
        });
  }

  String getEndpoint() {
    return "https://127.0.0.1:" + listener.getLocalPort();
  }

  private long forwardConnection(Socket client, int upstreamPort) throws IOException {
    try (client;
        var upstream = new Socket(LOOPBACK, upstreamPort)) {
      var _ =
          threads.submit(() ->
              client
                  .getInputStream()
                  .transferTo(
                      new FilterOutputStream(upstream.getOutputStream()) {
                        @Override
                        public void write(int value) throws IOException {
                          out.write((byte) value == MARKER ? 0 : value);
                        }
                      }));
      return upstream.getInputStream().transferTo(client.getOutputStream());
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
