package io.roost.reader.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.version.VersionResolver;
import io.roost.reader.net.Connection;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.HttpResponses;
import io.roost.storage.StoreIdentity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
  private final CheckEndpoint checkEndpoint;
  private final RequestMetrics metrics;
  private final VersionResolver resolver;
  private final HttpVersion version;
  private final boolean isKeepAlive;
  private final boolean isHead;
  private final long startNanos = System.nanoTime();
  private final List<Runnable> cleanups = new ArrayList<>(2);
  private Operation operation = Operation.OTHER;
  private boolean isStreaming;
  private @Nullable String storeId;

  Exchange(Connection connection, HttpFrontEnd frontEnd, HttpRequest request, Runnable onEnd) {
    ReaderServices services = frontEnd.services;
    this.connection = connection;
    this.checkEndpoint = frontEnd.checkEndpoint;
    this.metrics = services.requestMetrics();
    this.resolver = services.resolver();
    this.version = request.protocolVersion();
    this.isKeepAlive = HttpUtil.isKeepAlive(request) && !services.monitor().isDraining();
    this.isHead = request.method().equals(HttpMethod.HEAD);
    cleanups.add(onEnd);
  }

  /** Returns the instance of this connection's event loop. */
  CheckEndpoint getCheckEndpoint() {
    return checkEndpoint;
  }

  /** Names the store in the response. Throws if {@code request} is for another store. */
  void identifyStore(StoreIdentity identity, HttpRequest request) {
    String clientId = HttpResponses.getClientStoreId(request);
    storeId = identity.selectId(clientId);
    StoreIdentity.checkClientId(clientId, storeId);
  }

  /** Runs {@code cleanup} when the response has ended or the client has left. */
  void addCleanup(Runnable cleanup) {
    cleanups.add(cleanup);
  }

  /** Passes the result of {@code work} to {@code responder}, or responds with its failure. */
  <T> void awaitResult(Operation operation, CompletableFuture<T> work, Consumer<T> responder) {
    this.operation = operation;
    addCleanup(() -> work.cancel(false));
    connection.whenComplete(work, responder, this::sendError);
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
    if (isKeepAlive && !isHead && version.equals(HttpVersion.HTTP_1_1)) {
      metrics.recordLatency(operation, startNanos, 1);
      encoder.writeResponse(connection.getOutput(), storeId);
      releaseResources();
    } else {
      sendResponse(
          HttpResponses.create(
              HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, encoder.copyBody()));
    }
  }

  void sendResponse(FullHttpResponse response) {
    metrics.recordLatency(operation, startNanos, 1);
    writeFullResponse(response);
  }

  void sendError(RoostException error) {
    metrics.recordError(error);
    if (isStreaming) {
      var _ = connection.getChannel().close();
    } else if (error.getCode() == ErrorCode.OVERLOADED) {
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
    if (isHead || !version.equals(HttpVersion.HTTP_1_1)) {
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
            resolver.checkStoreReachable();
          } catch (RoostException outage) {
            if (isStreaming && waitedMillis < OUTAGE_TIMEOUT_MILLIS) {
              Runnable retry =
                  () -> submitChunk(head, chunk, written, waitedMillis + OUTAGE_POLL_MILLIS);
              var _ =
                  channel.eventLoop().schedule(retry, OUTAGE_POLL_MILLIS, TimeUnit.MILLISECONDS);
            } else {
              chunk.release();
              written.completeExceptionally(outage);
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
          writeChunk(head, chunks.next()), _ -> sendChunks(head, chunks), this::sendError);
    } else {
      endStream(head);
    }
  }

  void endStream(HttpResponse head) {
    metrics.recordLatency(operation, startNanos, 1);
    startStream(head);
    writeLastMessage(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  boolean isStreaming() {
    return isStreaming;
  }

  void releaseResources() {
    cleanups.forEach(Runnable::run);
    cleanups.clear();
  }

  private void startStream(HttpResponse head) {
    if (!isStreaming) {
      isStreaming = true;
      connection.write(head);
    }
  }

  private void writeFullResponse(FullHttpResponse response) {
    HttpResponses.addStoreId(response, storeId);
    HttpUtil.setKeepAlive(response.headers(), version, isKeepAlive);
    if (isHead) {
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
