package io.roost.reader.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.roost.protocol.Arguments;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Principal;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.version.PreparedExpression;
import io.roost.reader.net.Connection;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.reader.service.ScanRunner;
import io.roost.server.HttpResponses;
import io.roost.storage.StoreIdentity;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The response side of one request.
 *
 * <p>Invariant: a stream that ends early never looks complete. Streams use chunked encoding, and a
 * failure after the first chunk closes the connection without the last one. Only {@link
 * #writeChunk} may be called off the event loop.
 */
final class Exchange {
  /** A stream that has begun sends nothing during a store outage, and fails after this long. */
  private static final int OUTAGE_TIMEOUT_MILLIS = 10_000;

  private static final int OUTAGE_POLL_MILLIS = 100;

  /** Keeps a client that ignores retry hints from occupying the event loop with its retries. */
  private static final int REFUSAL_DELAY_MILLIS = 100;

  private final Connection connection;
  private final HttpFrontEnd frontEnd;
  private final RequestHead request;
  private final boolean isKeepAlive;
  private final long startNanos;
  private Runnable cleanup;
  private long timeoutMillis = Connection.DEFAULT_TIMEOUT.toMillis();
  private Operation operation = Operation.OTHER;
  private @Nullable PreparedExpression query;
  private boolean isStreaming;
  private @Nullable String storeId;

  Exchange(
      Connection connection,
      HttpFrontEnd frontEnd,
      RequestHead request,
      boolean isKeepAlive,
      long startNanos,
      Runnable onEnd) {
    this.connection = connection;
    this.frontEnd = frontEnd;
    this.request = request;
    this.isKeepAlive = isKeepAlive;
    this.startNanos = startNanos;
    this.cleanup = onEnd;
  }

  Connection getConnection() {
    return connection;
  }

  /** Returns the instance of this connection's event loop. */
  CheckEndpoint getCheckEndpoint() {
    return frontEnd.checkEndpoint;
  }

  /**
   * Checks the token, the timeout and the store that the request names, and names the store in the
   * response.
   *
   * @param needsStoreId whether to refuse the request until the reader has read its store's id
   */
  void validateHeaders(boolean needsStoreId) {
    var _ = getPrincipal();
    StoreIdentity identity = frontEnd.services.storeIdentity();
    if (needsStoreId && identity.isPending()) {
      throw StoreIdentity.createPendingError();
    }
    storeId = identity.selectId(request.clientStoreId());
    StoreIdentity.checkClientId(request.clientStoreId(), storeId);
    timeoutMillis = request.parseTimeoutMillis();
  }

  private void checkStore() {
    frontEnd.services.storeIdentity().checkCurrentId(storeId);
  }

  /** Returns the caller, or throws {@code unauthenticated}. */
  Principal getPrincipal() {
    return request.grant().requirePrincipal();
  }

  /** Parses {@code expression}, or throws {@code permission_denied} for an unreadable operand. */
  PreparedExpression prepareQuery(String expression) {
    query = frontEnd.services.checks().prepare(expression).authorizeRead(getPrincipal());
    return query;
  }

  /** Returns the context of the request, after {@link #validateHeaders}. */
  RequestContext createContext(RequestClass requestClass) {
    return new RequestContext(getDeadline(), requestClass, connection.getClientNumber());
  }

  ScanRunner.Caller createScanCaller() {
    return new ScanRunner.Caller(
        createContext(RequestClass.SCAN), 0, connection.getChannel().eventLoop());
  }

  private Deadline getDeadline() {
    return new Deadline(startNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
  }

  int getRetainedBytes() {
    return request.getRetainedBytes();
  }

  /** Runs {@code task} when the response has ended or the client has left. */
  void addCleanup(Runnable task) {
    Runnable earlier = cleanup;
    cleanup =
        () -> {
          earlier.run();
          task.run();
        };
  }

  /** Passes the result of {@code work} to {@code responder}, or responds with its failure. */
  <T> void awaitResult(Operation operation, CompletableFuture<T> work, Consumer<T> responder) {
    this.operation = operation;
    addCleanup(() -> work.cancel(false));
    // A scan may take minutes, and an export lasts as long as its client reads.
    Deadline deadline = operation == Operation.SCAN ? Connection.NO_DEADLINE : getDeadline();
    connection.whenComplete(work, deadline, this::checkStore, responder, this::sendError);
  }

  /** Responds with a JSON object whose properties {@code writer} derives from the result. */
  <T> void sendJson(
      Operation operation, CompletableFuture<T> work, BiConsumer<T, JsonGenerator> writer) {
    awaitResult(
        operation,
        work,
        result -> sendResponse(HttpResponses.createJson(json -> writer.accept(result, json))));
  }

  /** Responds with the body that {@code encoder} holds. */
  void sendCheckResponse(CheckResponseEncoder encoder) {
    operation = Operation.CHECK;
    if (isKeepAlive && expectsHttp11Body()) {
      frontEnd.services.requestMetrics().recordLatency(operation, startNanos, 1);
      encoder.writeResponse(connection.getOutput(), storeId);
      releaseResources();
    } else {
      sendResponse(
          HttpResponses.create(
              HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, encoder.copyBody()));
    }
  }

  void sendResponse(FullHttpResponse response) {
    frontEnd.services.requestMetrics().recordLatency(operation, startNanos, 1);
    writeFullResponse(response);
  }

  void sendError(RoostException error) {
    frontEnd.services.requestMetrics().recordError(error);
    if (isStreaming) {
      var _ = connection.getChannel().close();
    } else if (error.getCode() == ErrorCode.OVERLOADED) {
      query = null; // No budget covers it during the delay.
      Runnable refusal = () -> writeFullResponse(HttpResponses.createError(error));
      var _ =
          connection
              .getChannel()
              .eventLoop()
              .schedule(
                  () -> connection.execute(refusal, () -> {}),
                  REFUSAL_DELAY_MILLIS,
                  TimeUnit.MILLISECONDS);
    } else {
      writeFullResponse(HttpResponses.createError(error));
    }
  }

  /** Returns the head of a chunked response, or throws if the client could not detect a cut. */
  HttpResponse createStreamHead(CharSequence contentType) {
    if (!expectsHttp11Body()) {
      throw Arguments.createError("A streamed result needs a GET request over HTTP/1.1");
    }
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers().add(HttpHeaderNames.CONTENT_TYPE, contentType);
    HttpUtil.setTransferEncodingChunked(head, true);
    HttpUtil.setKeepAlive(head, isKeepAlive);
    HttpResponses.addStoreId(head, storeId);
    return head;
  }

  /**
   * Sends a copy of {@code bytes}. The future completes when the socket has accepted it, and the
   * next call must wait for that.
   */
  CompletableFuture<Void> writeChunk(HttpResponse head, ByteBuffer bytes) {
    ByteBuf chunk = connection.getChannel().alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
    var written = new CompletableFuture<Void>();
    submitChunk(head, chunk, written, 0);
    return written;
  }

  private void submitChunk(
      HttpResponse head, ByteBuf chunk, CompletableFuture<Void> written, int waitedMillis) {
    Channel channel = connection.getChannel();
    connection.execute(
        () -> {
          try {
            if (query != null) {
              var _ = query.authorizeRead(getPrincipal()); // The token file may have changed.
            }
            checkStore();
            frontEnd.services.resolver().checkStoreReachable();
          } catch (RoostException failure) {
            if (isStreaming
                && failure.getCode().isRetryable()
                && waitedMillis < OUTAGE_TIMEOUT_MILLIS) {
              Runnable retry =
                  () -> submitChunk(head, chunk, written, waitedMillis + OUTAGE_POLL_MILLIS);
              var _ =
                  channel.eventLoop().schedule(retry, OUTAGE_POLL_MILLIS, TimeUnit.MILLISECONDS);
            } else {
              chunk.release();
              written.completeExceptionally(failure);
            }
            return;
          }
          startStream(head);
          connection.write(new DefaultHttpContent(chunk));
          var _ =
              channel
                  .write(Unpooled.EMPTY_BUFFER)
                  .addListener(outcome -> {
                    var _ = outcome.isSuccess() ? written.complete(null) : written.cancel(false);
                  });
        },
        () -> {
          chunk.release();
          written.cancel(false);
        });
  }

  /** Sends each of {@code chunks} once the previous one has been accepted, and ends the stream. */
  void sendChunks(HttpResponse head, Iterator<ByteBuffer> chunks) {
    if (chunks.hasNext()) {
      connection.whenComplete(
          writeChunk(head, chunks.next()),
          this::checkStore,
          _ -> sendChunks(head, chunks),
          this::sendError);
    } else {
      endStream(head);
    }
  }

  void endStream(HttpResponse head) {
    frontEnd.services.requestMetrics().recordLatency(operation, startNanos, 1);
    startStream(head);
    writeLastMessage(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  boolean isStreaming() {
    return isStreaming;
  }

  void releaseResources() {
    Runnable task = cleanup;
    cleanup = () -> {};
    task.run();
  }

  private boolean expectsHttp11Body() {
    return !request.isHeadMethod() && request.version().equals(HttpVersion.HTTP_1_1);
  }

  private void startStream(HttpResponse head) {
    if (!isStreaming) {
      isStreaming = true;
      connection.write(head);
    }
  }

  private void writeFullResponse(FullHttpResponse response) {
    HttpResponses.addStoreId(response, storeId);
    HttpUtil.setKeepAlive(response.headers(), request.version(), isKeepAlive);
    if (request.isHeadMethod()) {
      response.content().clear();
    }
    writeLastMessage(response);
  }

  private void writeLastMessage(LastHttpContent message) {
    connection.write(message);
    releaseResources();
    if (!isKeepAlive) {
      connection.closeAfterFlush();
    }
  }
}
