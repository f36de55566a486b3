package io.roost.faults.update;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An HTTP balancer in front of the writers, with the least safe retry policy: after a timeout, a
 * broken connection, a 429 or a 5xx it sends any request to the next writer. It leaves the first
 * copy running, and passes on no caller's close. The trace gets every copy of a named request.
 */
public final class RetryingBalancer implements Closeable {
  /** What happens to one request, besides the retries. */
  enum Fault {
    NONE,
    /** The first writer's response is discarded, and the second writer answers. */
    LOST_RESPONSE,
    /** Both writers get the request at once. */
    HEDGED,
    /** One copy stalls until {@link #releaseCopies}, and a second one is answered. */
    STALLED_COPY,
    /** The only copy stalls until {@link #releaseCopies}, and the caller gets a 502. */
    STALLED_REQUEST
  }

  static final String REQUEST_ID_HEADER = "Fault-Test-Request-Id";
  static final String FAULT_HEADER = "Fault-Test-Fault";

  /** Half of a caller's timeout. */
  private static final int ATTEMPT_TIMEOUT_SECONDS = 2;

  private record Request(String segment, String id, String method, URI target, ByteBuffer body) {}

  private record Reply(int status, String body) {
    static final Reply BAD_GATEWAY = new Reply(HttpURLConnection.HTTP_BAD_GATEWAY, "Bad gateway");

    boolean isRetryable() {
      return status == 429 || status >= HttpURLConnection.HTTP_INTERNAL_ERROR;
    }
  }

  private final List<URI> writers;
  private final TraceWriter trace;
  private final HttpServer server;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Map<String, Queue<Request>> stalledRequestsBySegment = new ConcurrentHashMap<>();
  private final Queue<CompletableFuture<Reply>> runningCopies = new ConcurrentLinkedQueue<>();

  public RetryingBalancer(List<URI> writers, TraceWriter trace) throws IOException {
    this.writers = writers;
    this.trace = trace;
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(WriteRequest.PATH_PREFIX, this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request =
          new Request(
              exchange.getRequestURI().getPath().split("/", -1)[3],
              Objects.toString(exchange.getRequestHeaders().getFirst(REQUEST_ID_HEADER), ""),
              exchange.getRequestMethod(),
              exchange.getRequestURI(),
              ByteBuffer.wrap(exchange.getRequestBody().readAllBytes()));
      String fault = exchange.getRequestHeaders().getFirst(FAULT_HEADER);
      Reply reply = forwardRequest(request, fault == null ? Fault.NONE : Fault.valueOf(fault));
      byte[] body = reply.body().getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(reply.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Reply forwardRequest(Request request, Fault fault) {
    if (fault == Fault.STALLED_COPY || fault == Fault.STALLED_REQUEST) {
      getStalledRequests(request.segment()).add(request);
    }
    if (fault == Fault.STALLED_REQUEST) {
      return Reply.BAD_GATEWAY;
    }
    int writerIndex = requestCount.getAndIncrement();
    Reply reply =
        sendCopy(request, writerIndex, Event.CopyKind.FIRST)
            .copy()
            .completeOnTimeout(
                Reply.BAD_GATEWAY,
                fault == Fault.HEDGED ? 0 : ATTEMPT_TIMEOUT_SECONDS,
                TimeUnit.SECONDS)
            .join();
    return reply.isRetryable() || fault == Fault.LOST_RESPONSE
        ? sendCopy(request, writerIndex + 1, Event.CopyKind.RESENT).join()
        : reply;
  }

  private Queue<Request> getStalledRequests(String segment) {
    return stalledRequestsBySegment.computeIfAbsent(segment, _ -> new ConcurrentLinkedQueue<>());
  }

  /** Sends the stalled copies of {@code segment} at once, and waits for their responses. */
  void releaseCopies(String segment) {
    Queue<Request> requests = getStalledRequests(segment);
    try (var copies = new TaskGroup()) {
      for (Request request = requests.poll(); request != null; request = requests.poll()) {
        var copy = sendCopy(request, requestCount.getAndIncrement(), Event.CopyKind.STALLED);
        copies.startTask("stalled-copy", copy::join);
      }
    }
  }

  /** Releases every stalled copy, and waits until no copy is running. */
  void awaitCopies() {
    stalledRequestsBySegment.keySet().forEach(this::releaseCopies);
    runningCopies.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Reply> sendCopy(Request request, int index, Event.CopyKind kind) {
    var copy =
        CompletableFuture.supplyAsync(
            () -> callWriter(request, index % writers.size(), kind), Thread::startVirtualThread);
    runningCopies.removeIf(other -> other.isDone() && !other.isCompletedExceptionally());
    runningCopies.add(copy);
    return copy;
  }

  private Reply callWriter(Request request, int writerIndex, Event.CopyKind kind) {
    long startMicros = trace.getTimeMicros();
    Optional<Reply> reply = Optional.empty();
    try {
      HttpResponse<byte[]> response =
          HttpCalls.sendWithToken(
              ClusterAccess.PUBLISH_TOKEN,
              request.method(),
              writers.get(writerIndex).resolve(request.target()),
              request.body().array());
      reply =
          Optional.of(
              new Reply(
                  response.statusCode(), new String(response.body(), StandardCharsets.UTF_8)));
    } catch (IOException | InterruptedException _) {
      // The writer is down, or the connection broke.
    }
    if (!request.id().isEmpty()) {
      Response response =
          reply
              .map(received -> UpdateClients.parseResponse(received.body()))
              .orElseGet(() -> Response.ofException(new IOException("no response")));
      var exchange =
          new Exchange("writer-" + writerIndex, startMicros, trace.getTimeMicros(), response);
      trace.writeEvent(new Event.ForwardedCopy(request.segment(), request.id(), kind, exchange));
    }
    return reply.orElse(Reply.BAD_GATEWAY);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
