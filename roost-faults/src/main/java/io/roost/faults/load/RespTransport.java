package io.roost.faults.load;

import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pipelines queries on one RESP2 connection, and reconnects after a failure. */
final class RespTransport implements Transport {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern ERROR =
      Pattern.compile("-\\w+ (\\w+)(?: retry_after_ms=(\\d+))?: (.*)");

  private final URI reader;
  private final @Nullable String token;
  private final Duration readTimeout;
  private Socket socket = new Socket();

  /** When this connection was opened, or its last answered query was sent. */
  private AtomicLong lastAliveNanos = new AtomicLong();

  private InputStream input = InputStream.nullInputStream();

  /** Replies arrive in order, so each is read once the previous one is complete. */
  private CompletableFuture<?> previousReply = CompletableFuture.completedFuture(true);

  RespTransport(URI reader, @Nullable String token) {
    this(reader, token, READ_TIMEOUT);
  }

  RespTransport(URI reader, @Nullable String token, Duration readTimeout) {
    this.readTimeout = readTimeout;
    this.token = token;
    this.reader = reader;
  }

  @Override
  public QueryEvent.Protocol getProtocol() {
    return QueryEvent.Protocol.RESP;
  }

  @Override
  public CompletableFuture<Response> sendQuery(Query query) {
    long sentNanos = System.nanoTime();
    try {
      writeCommand(query);
    } catch (IOException failure) {
      return CompletableFuture.completedFuture(createDisconnection(failure, lastAliveNanos));
    }
    InputStream replyInput = input;
    AtomicLong aliveNanos = lastAliveNanos;
    CompletableFuture<Response> reply =
        previousReply.thenCompose(_ ->
            Transport.callAsync(() -> {
              try {
                Response response = readReply(query, replyInput);
                aliveNanos.set(sentNanos);
                return response;
              } catch (IOException failure) {
                replyInput.close();
                return createDisconnection(failure, aliveNanos);
              } catch (RuntimeException failure) {
                replyInput.close();
                throw failure;
              }
            }));
    previousReply = reply;
    return reply;
  }

  private static Response createDisconnection(IOException failure, AtomicLong aliveNanos) {
    return Response.ofError(
        Outcome.DISCONNECTED,
        Math.ceilDiv(System.nanoTime() - aliveNanos.get(), 1_000_000),
        failure.toString());
  }

  private void writeCommand(Query query) throws IOException {
    boolean isCount = query.kind() == Query.Kind.COUNT;
    List<String> arguments =
        new ArrayList<>(
            List.of(isCount ? "ROOST.COUNT" : "ROOST.CONTAINS", query.formatExpression()));
    Arrays.stream(query.getIds()).forEach(id -> arguments.add(Long.toString(id)));
    try {
      if (!socket.isConnected() || socket.isClosed()) {
        openConnection();
      }
      writeArguments(arguments);
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  private void openConnection() throws IOException {
    lastAliveNanos = new AtomicLong(System.nanoTime());
    socket = ClusterAccess.openSocket(reader);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) readTimeout.toMillis());
    input = new BufferedInputStream(socket.getInputStream());
    if (token != null) {
      writeArguments(List.of("AUTH", token));
    }
  }

  private void writeArguments(List<String> arguments) throws IOException {
    var command = new StringBuilder("*" + arguments.size() + "\r\n");
    arguments.forEach(
        argument -> command.append("$" + argument.length() + "\r\n" + argument + "\r\n"));
    socket.getOutputStream().write(command.toString().getBytes(StandardCharsets.US_ASCII));
  }

  private static Response readReply(Query query, InputStream input) throws IOException {
    String header = readLine(input);
    if (header.equals("+OK")) { // The reply to AUTH.
      header = readLine(input);
    }
    Matcher error = ERROR.matcher(header);
    if (error.matches()) {
      long hintMillis = error.group(2) == null ? 0 : Long.parseLong(error.group(2));
      return Response.ofError(Outcome.parseCode(error.group(1)), hintMillis, error.group(3));
    }
    if (!header.equals("*2")) {
      throw new IllegalArgumentException("Expected an array of 2 or an error, got " + header);
    }
    long answer = 0;
    if (query.kind() == Query.Kind.COUNT) {
      answer = readNumber(input);
    } else {
      for (long remaining = readNumber(input); remaining > 0; remaining--) {
        answer = Oracle.updateDigest(answer, readNumber(input));
      }
    }
    Map<String, Long> versions = new HashMap<>();
    for (long remaining = readNumber(input); remaining > 0; remaining -= 2) {
      readNumber(input); // The length of the name.
      versions.put(readLine(input), readNumber(input));
    }
    return Response.ofSuccess(
        query.collectVersions(name -> Objects.requireNonNull(versions.get(name), name)), answer);
  }

  private static long readNumber(InputStream input) throws IOException {
    return Long.parseLong(readLine(input).substring(1));
  }

  private static String readLine(InputStream input) throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("The reader closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().stripTrailing();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
