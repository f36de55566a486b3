package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.trace.Update;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLSocket;
import tools.jackson.databind.json.JsonMapper;

/**
 * A connection for one request to a writer. Unlike an HTTP library, it connects in advance and
 * records when the request was complete and when the connection was closed.
 */
final class HttpUpdateConnection implements Closeable {
  /** A request that has been sent. */
  interface PendingCall {
    /** Waits for the response, and closes the connection. */
    Event.UpdateCall finishCall(Duration timeout);
  }

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 1000;

  private final ManagedProcess writer;
  private final TraceWriter trace;
  private final Socket socket;
  private final long connectMicros;

  HttpUpdateConnection(ManagedProcess writer, TraceWriter trace) throws IOException {
    this.writer = writer;
    this.trace = trace;
    connectMicros = trace.getTimeMicros();
    socket = ClusterAccess.openSocket(writer.getUri());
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

  ManagedProcess getWriter() {
    return writer;
  }

  /** Runs a call that began with this connection, and so includes its TLS handshake. */
  Event.UpdateCall executeUpdate(Update update, Duration timeout) {
    return sendUpdate(update, connectMicros).finishCall(timeout);
  }

  PendingCall sendUpdate(Update update) {
    return sendUpdate(update, trace.getTimeMicros());
  }

  private PendingCall sendUpdate(Update update, long startMicros) {
    try {
      socket.getOutputStream().write(formatRequest(update).getBytes(StandardCharsets.US_ASCII));
    } catch (IOException _) {
      // Reading the response fails too.
    }
    long sentMicros = trace.getTimeMicros();
    return timeout -> {
      Response response = readResponse(timeout);
      return new Event.UpdateCall(
          update,
          writer.getName(),
          List.of(update.startVersion()),
          startMicros,
          sentMicros,
          trace.getTimeMicros(),
          response);
    };
  }

  private Response readResponse(Duration timeout) {
    try (socket) {
      socket.setSoTimeout((int) timeout.toMillis());
      String text = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (!text.strip().endsWith("}")) {
        throw new EOFException("The response is incomplete: " + text);
      }
      return UpdateClients.parseResponse(
          JsonMapper.shared().readTree(text.substring(text.indexOf("\r\n\r\n"))));
    } catch (IOException failure) {
      return Response.ofException(failure);
    }
  }

  private String formatRequest(Update update) {
    String path = "/v1/segments/" + update.segment();
    String target =
        switch (update.kind()) {
          case REPLACE, ADD, REMOVE ->
              "PUT " + path + "?mode=" + update.kind().name().toLowerCase(Locale.ROOT) + "&";
          case QUERY -> "POST " + path + "/freeze?";
          case ROLLBACK -> "POST " + path + "/rollback?version=" + update.targetVersion() + "&";
          case DELETE -> "DELETE " + path + "?";
        };
    String options =
        "load_id="
            + update.loadId()
            + (update.allowsRemovals() ? "&allow_removals=true" : "")
            + formatVersion("base", update.baseVersion())
            + formatVersion("start_version", update.startVersion());
    String body =
        update.kind() == Event.LoadKind.QUERY
            ? "{\"q\": \"%s@%d\"}".formatted(update.segment(), update.targetVersion())
            : UpdateClients.formatIds(update);
    return String.join(
        "\r\n",
        target + options + " HTTP/1.1",
        "Host: " + writer.getAddress(),
        "Authorization: Bearer " + ClusterAccess.PUBLISH_TOKEN,
        "Connection: close",
        "Content-Length: " + body.length(),
        "",
        body);
  }

  private static String formatVersion(String name, long version) {
    return version == Update.NO_VERSION ? "" : "&" + name + "=" + version;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
