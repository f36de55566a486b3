package io.roost.writer.service;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.roost.server.HttpResponses;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client of another writer. Blocking and thread-safe. */
final class PeerWriter implements AutoCloseable {
  /**
   * In a forwarded request, its receiver, a space and a nonce of {@link StoreProofs}. In the
   * response of {@code /readyz}, its sender.
   */
  static final String WRITER_ID_HEADER = "Roost-Writer-Id";

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerWriter.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final List<String> FORWARDED_HEADERS =
      List.of(
          "Content-Type",
          "Content-Range",
          HttpResponses.STORE_ID_HEADER,
          HttpResponses.STORE_FINGERPRINT_HEADER);

  /** The client rewrites any other URI, and so the load id that is a digest of it. */
  private static final Pattern UNCHANGED_URI = Pattern.compile("[!-~&&[^#]]*");

  /** With these the peer has not started the load, for a reason that this writer may not have. */
  private static final List<Integer> REFUSAL_STATUSES = List.of(401, 403, 429);

  /** A forwarded request that may have committed, or may still. */
  static final class UnknownOutcomeException extends Exception {
    private static final long serialVersionUID = 1;

    UnknownOutcomeException(String message) {
      super(message);
    }
  }

  final WriterEndpoint endpoint;
  final String storeProof;
  private final HttpClient client;
  private final AtomicInteger activeCount = new AtomicInteger();
  private final CompletableFuture<Boolean> closure = new CompletableFuture<>();

  PeerWriter(WriterEndpoint endpoint, String storeProof) {
    this.storeProof = storeProof;
    this.endpoint = endpoint;
    this.client = endpoint.createClient();
  }

  /** Returns whether the process of {@code endpoint} is ready. It sends no token. */
  boolean checkReadiness() throws InterruptedException {
    try {
      HttpResponse<Void> response =
          client.send(
              HttpRequest.newBuilder(endpoint.createUri("/readyz")).timeout(PROBE_TIMEOUT).build(),
              HttpResponse.BodyHandlers.discarding());
      return response.statusCode() == HttpResponseStatus.OK.code()
          && response.headers().allValues(WRITER_ID_HEADER).contains(endpoint.writerId());
    } catch (IOException | IllegalArgumentException failure) {
      LOGGER.debug("Cannot reach the writer at {}: {}", endpoint.address(), failure.toString());
      return false;
    }
  }

  boolean hasActiveRequests() {
    return activeCount.get() > 0;
  }

  /** Returns the peer's final response, or empty if it has not started the load. */
  Optional<FullHttpResponse> forwardRequest(SegmentRequest request, byte[] body)
      throws UnknownOutcomeException {
    if (request.caller().getInterruption().isDone()
        || !UNCHANGED_URI.matcher(request.head().uri()).matches()) {
      return Optional.empty();
    }
    request.checkBodyRights(body); // The peer's token file may allow more.
    HttpRequest.Builder builder = HttpRequest.newBuilder();
    try {
      builder
          .uri(endpoint.createUri(request.head().uri()))
          .method(request.head().method().name(), HttpRequest.BodyPublishers.ofByteArray(body))
          .header(WRITER_ID_HEADER, endpoint.writerId() + " " + storeProof);
      ForwardedTokens.createCredential(request.head(), endpoint)
          .ifPresent(credential -> builder.header("Authorization", credential));
      for (String name : FORWARDED_HEADERS) {
        request.head().headers().getAll(name).forEach(value -> builder.header(name, value));
      }
    } catch (IllegalArgumentException _) {
      return Optional.empty(); // The server accepts characters that the client does not.
    }
    activeCount.incrementAndGet();
    CompletableFuture<HttpResponse<byte[]>> pending =
        client.sendAsync(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
    var _ =
        CompletableFuture.anyOf(pending, request.caller().getInterruption(), closure)
            .exceptionally(_ -> false)
            .join();
    // This closes the connection, so the peer's checks of its caller fail as this writer's would.
    pending.cancel(true);
    activeCount.decrementAndGet();
    if (pending.isCompletedExceptionally()) {
      throw new UnknownOutcomeException("no response");
    }
    HttpResponse<byte[]> response = pending.join();
    if (response.statusCode() >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code()) {
      throw new UnknownOutcomeException("status " + response.statusCode());
    }
    return REFUSAL_STATUSES.contains(response.statusCode())
        ? Optional.empty()
        : Optional.of(
            HttpResponses.create(
                HttpResponseStatus.valueOf(response.statusCode()),
                HttpHeaderValues.APPLICATION_JSON,
                response.body()));
  }

  /** Ends the active requests. */
  @Override
  public void close() {
    closure.complete(true);
    client.shutdownNow();
  }
}
