package io.roost.faults.update;

import io.roost.faults.load.ClusterAccess;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import javax.net.ssl.SSLSocket;

/**
 * A connection for one request to a writer or the balancer. Unlike an HTTP library, it connects in
 * advance and records when the connection was closed.
 */
final class HttpUpdateConnection implements Closeable {
  /** A request that has been sent. */
  interface PendingRequest {
    /** Waits for the response, and closes the connection. */
    Exchange readResponse(Duration timeout);
  }

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 1000;

  private final String serverName;
  private final URI server;
  private final TraceWriter trace;
  private final Socket socket;

  HttpUpdateConnection(String serverName, URI server, TraceWriter trace) throws IOException {
    this.serverName = serverName;
    this.server = server;
    this.trace = trace;
    socket = ClusterAccess.openSocket(server);
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      if (socket instanceof SSLSocket tlsSocket) {
        tlsSocket.startHandshake();
      }
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  PendingRequest sendRequest(WriteRequest request) {
    long startMicros = trace.getTimeMicros();
    try {
      socket.getOutputStream().write(formatRequest(request).getBytes(StandardCharsets.US_ASCII));
    } catch (IOException _) {
      // Reading the response fails too.
    }
    return timeout -> {
      Response response = readResponse(timeout);
      return new Exchange(serverName, startMicros, trace.getTimeMicros(), response);
    };
  }

  private Response readResponse(Duration timeout) {
    try (socket) {
      socket.setSoTimeout((int) timeout.toMillis());
      String text = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (!text.strip().endsWith("}")) {
        throw new EOFException(
            "The response is incomplete: " + text.lines().findFirst().orElse(""));
      }
      return UpdateClients.parseResponse(text.substring(text.indexOf("\r\n\r\n")));
    } catch (IOException failure) {
      return Response.ofException(failure);
    }
  }

  private String formatRequest(WriteRequest request) {
    return String.join(
        "\r\n",
        request.method() + " " + request.target() + " HTTP/1.1",
        "Host: " + server.getAuthority(),
        "Authorization: Bearer " + ClusterAccess.PUBLISH_TOKEN,
        RetryingBalancer.REQUEST_ID_HEADER + ": " + request.id(),
        RetryingBalancer.FAULT_HEADER + ": " + request.fault(),
        "Connection: close",
        "Content-Length: " + request.body().length(),
        "",
        request.body());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
