package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.message.MessageSupport;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends GETs without the SDK's request pipeline, which costs several times the transfer of a page
 * (journal/decisions/ranged-reads.md). Thread-safe. Interrupting a thread aborts its request.
 *
 * <p>A connection is reused only after its response was read to the end. A request that gets no
 * response on a reused connection is repeated once on a new one, because servers close idle
 * connections without notice. A request that stalls closes the older idle connections, because a
 * failed balancer or firewall drops the bytes of all of them.
 */
final class RangeClient implements AutoCloseable {
  private static final int MAX_ERROR_LENGTH = 16 << 10;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]{1,100})</Code>");
  private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([ -;=-~]{1,500})<");

  /** A request without progress for this long makes the connections that were idle suspect. */
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  private static final int CHECKS_PER_STALL = 5;

  private static final String OBJECT_HEADERS = S3Clients.NO_REPLICA_HEADER + ": false\r\n";

  private final URI bucketUrl;
  private final int port;
  private final @Nullable SSLSocketFactory tlsFactory;
  private final AddressRotation addresses;
  private final GetSigner signer;
  private final HttpConnectionPool pool;
  private final Duration timeout;
  private final @Nullable ConnectionCheck check;
  private final String keyPrefix;
  private final AtomicInteger consecutiveCloseCount = new AtomicInteger();

  /** The keys that {@code check} reads are relative to {@code keyPrefix}. */
  RangeClient(
      URI bucketUrl,
      StoreTls tls,
      AddressRotation addresses,
      GetSigner signer,
      int maxConnections,
      Duration timeout,
      @Nullable ConnectionCheck check,
      String keyPrefix) {
    this.check = check;
    this.keyPrefix = keyPrefix;
    boolean isPlaintext = bucketUrl.getScheme().equals("http");
    int defaultPort = isPlaintext ? 80 : 443;
    this.bucketUrl = bucketUrl;
    this.port = bucketUrl.getPort() < 0 ? defaultPort : bucketUrl.getPort();
    this.tlsFactory = isPlaintext ? null : tls.createContext().getSocketFactory();
    this.addresses = addresses;
    this.signer = signer;
    this.pool = new HttpConnectionPool(maxConnections);
    this.timeout = timeout;
  }

  /**
   * Returns when the response headers have arrived.
   *
   * @param isBodyDeferred whether the caller may wait before it reads the body
   */
  RangeResponse openRange(String key, long offset, long length, boolean isBodyDeferred) {
    return startExchange(key, offset, length, isBodyDeferred);
  }

  /**
   * Reads a range as {@link HttpConnection#readWhile} does, and returns the number of bytes read.
   */
  long readRangeWhile(
      String key, long offset, MemorySegment destination, BooleanSupplier shouldContinue) {
    try (Exchange exchange = startExchange(key, offset, destination.byteSize(), false)) {
      return exchange.readBodyWhile(destination, shouldContinue);
    }
  }

  private Exchange startExchange(String key, long offset, long length, boolean isBodyDeferred) {
    return startExchange(
        key,
        "Range: bytes=" + offset + "-" + (offset + length - 1) + "\r\n",
        isBodyDeferred,
        check != null && check.defersRangeChecks(),
        (exchange, response) ->
            S3Replies.checkRange(findHeader(response, "Content-Range"), offset, length));
  }

  /**
   * Reads a whole object. As with the SDK, a match of {@code knownEtag} is a failure with status
   * 304.
   */
  StoredObject readObject(String key, @Nullable String knownEtag) {
    String condition = knownEtag == null ? "" : "If-None-Match: " + knownEtag + "\r\n";
    try (Exchange exchange =
        startExchange(key, OBJECT_HEADERS + condition, false, false, Exchange::receiveObject)) {
      return Objects.requireNonNull(exchange.object);
    }
  }

  /** Checks a 2xx response, and may read its body, within the timeout of its headers. */
  private interface ResponseHandler {
    void handleResponse(Exchange exchange, HttpResponse response) throws IOException;
  }

  private Exchange startExchange(
      String key,
      String headers,
      boolean isBodyDeferred,
      boolean isCheckDeferred,
      ResponseHandler handler) {
    try {
      String request = signer.createRequest(key, headers);
      var exchange = new Exchange(key, pool.acquireConnection(timeout), isBodyDeferred);
      try {
        exchange.receiveHeaders(request, isCheckDeferred, handler);
      } catch (RuntimeException | Error failure) {
        exchange.close();
        throw failure;
      }
      return exchange;
    } catch (IOException | SdkException failure) {
      throw createError(S3Replies.classifyFailure(failure), key, failure.getMessage(), failure);
    }
  }

  @Override
  public void close() {
    pool.close();
  }

  private static @Nullable String findHeader(HttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  private static SdkHttpResponse convertHead(HttpResponse response) {
    SdkHttpResponse.Builder head = SdkHttpResponse.builder().statusCode(response.getCode());
    response
        .headerIterator()
        .forEachRemaining(header -> head.appendHeader(header.getName(), header.getValue()));
    return head.build();
  }

  private StoreException createError(
      Kind kind, String key, @Nullable String reason, @Nullable Exception cause) {
    return new StoreException(kind, "GET " + bucketUrl + key + " failed: " + reason, cause);
  }

  /** One request and its response. The timeout limits the headers, and each gap in the body. */
  private final class Exchange implements RangeResponse {
    private final String key;
    private final boolean isBodyDeferred;
    private volatile HttpConnection connection;
    private volatile boolean isTimedOut;
    private volatile long progressNanos;
    private long contentLength;
    private boolean isKeepAlive;
    private boolean isBodyConsumed;
    private boolean isClosed;
    private boolean isClosedByServer;
    private @Nullable StoredObject object;

    Exchange(String key, HttpConnection connection, boolean isBodyDeferred) {
      this.key = key;
      this.connection = connection;
      this.isBodyDeferred = isBodyDeferred;
    }

    void receiveHeaders(String request, boolean isCheckDeferred, ResponseHandler handler) {
      Future<?> timer = startTimer();
      try {
        receiveResponse(sendRequest(request, isCheckDeferred), handler);
      } catch (StoreException failure) {
        if (isCheckDeferred
            && (failure.getKind() == Kind.NOT_FOUND || failure.getKind() == Kind.INVALID_RANGE)
            && isReusable()
            && needsCheck()) {
          // The connection stays out of the pool unless the check accepts it.
          isKeepAlive = false;
          var _ = checkConnection();
          isKeepAlive = connection.isConnected();
        }
        throw failure;
      } catch (IOException | HttpException failure) {
        throw createTransportError(failure);
      } finally {
        timer.cancel(false);
      }
    }

    private void receiveResponse(HttpResponse response, ResponseHandler handler)
        throws IOException, HttpException {
      contentLength =
          MessageSupport.canResponseHaveBody(response)
              ? DefaultContentLengthStrategy.INSTANCE.determineLength(response)
              : 0;
      isKeepAlive = DefaultConnectionReuseStrategy.INSTANCE.keepAlive(null, response, null);
      if (isKeepAlive && consecutiveCloseCount.get() > 0) {
        consecutiveCloseCount.set(0);
      }
      if (response.getCode() / 100 != 2) {
        throw readError(response);
      }
      handler.handleResponse(this, response);
    }

    private boolean isReusable() {
      return isBodyConsumed && isKeepAlive && !isTimedOut;
    }

    /** Without keep-alive, no check can precede a request on its connection. */
    private boolean needsCheck() {
      return check != null
          && !Objects.equals(connection.checkedGeneration, check.getGeneration())
          && consecutiveCloseCount.get() < ConnectionCheckingHttpClient.MAX_CONSECUTIVE_CLOSE_COUNT;
    }

    /** Returns false if the server closed the connection after a complete response. */
    private boolean checkConnection() {
      long generation = Objects.requireNonNull(check).getGeneration();
      isClosedByServer = false;
      if (check.checkConnection(this::readCheckKey)) {
        connection.checkedGeneration = generation;
      }
      recordProgress();
      return !isClosedByServer;
    }

    /** Reads on this exchange's connection and under its timer, which starts anew. */
    private Optional<StoredObject> readCheckKey(String relativeKey) {
      var read = new Exchange(keyPrefix + relativeKey, connection, false);
      recordProgress();
      try {
        read.receiveResponse(
            connection.sendRequest(signer.createRequest(read.key, OBJECT_HEADERS)),
            Exchange::receiveObject);
      } catch (StoreException failure) {
        if (failure.getKind() != Kind.NOT_FOUND) {
          throw failure;
        }
      } catch (IOException | HttpException failure) {
        read.isTimedOut = isTimedOut;
        throw read.createTransportError(failure);
      } finally {
        if (!read.isReusable()) {
          connection.close();
        }
      }
      isClosedByServer = !read.isKeepAlive;
      return Optional.ofNullable(read.object);
    }

    void receiveObject(HttpResponse response) throws IOException {
      String modified = findHeader(response, "Last-Modified");
      var reply =
          GetObjectResponse.builder()
              .eTag(findHeader(response, "ETag"))
              .lastModified(modified == null ? null : DateUtils.parseStandardDate(modified));
      reply.sdkHttpResponse(convertHead(response));
      GetObjectResponse checked = S3Replies.checkResult(reply.build());
      byte[] content = connection.openBody(contentLength).readAllBytes();
      isBodyConsumed = true;
      object = new StoredObject(content, checked.eTag(), checked.lastModified());
    }

    @Override
    public void readBody(MemorySegment destination) {
      var _ = readBodyWhile(destination, () -> true);
    }

    long readBodyWhile(MemorySegment destination, BooleanSupplier shouldContinue) {
      Future<?> timer = startTimer();
      try {
        long byteCount =
            connection.readBody(
                contentLength,
                destination,
                () -> {
                  recordProgress();
                  return shouldContinue.getAsBoolean();
                });
        isBodyConsumed = contentLength == byteCount;
        return byteCount;
      } catch (IOException failure) {
        throw createTransportError(failure);
      } finally {
        timer.cancel(false);
      }
    }

    @Override
    public synchronized void close() {
      if (!isClosed) {
        isClosed = true;
        pool.releaseConnection(connection, isReusable());
      }
    }

    private HttpResponse sendRequest(String request, boolean isCheckDeferred)
        throws IOException, HttpException {
      if (connection.isConnected() && !isCheckDeferred && needsCheck()) {
        // The server may have closed it, which would look like an unreadable key to the check.
        replaceConnectionOrThrow(new IOException("the connection's check is outdated"));
      }
      if (connection.isConnected()) {
        try {
          return connection.sendRequest(request);
        } catch (IOException failure) {
          replaceConnectionOrThrow(failure);
        }
      }
      connectToAnyAddress();
      while (!isCheckDeferred && needsCheck() && !checkConnection()) {
        consecutiveCloseCount.incrementAndGet();
        replaceConnectionOrThrow(new IOException("the server closed the connection"));
        connectToAnyAddress();
      }
      return connection.sendRequest(request);
    }

    private void connectToAnyAddress() throws IOException {
      InetAddress[] candidates = addresses.resolve(bucketUrl.getHost());
      for (int i = 0; ; i++) {
        try {
          // Only before connecting: shrinking an advertised TCP window would drop packets.
          if (isBodyDeferred) {
            connection.limitReceiveBuffer();
          }
          connection.connect(
              bucketUrl.getHost(),
              new InetSocketAddress(candidates[i], port),
              S3Clients.getConnectTimeout(timeout),
              tlsFactory);
          return;
        } catch (IOException failure) {
          addresses.recordFailure(candidates[i]);
          if (i == candidates.length - 1) {
            throw failure;
          }
          replaceConnectionOrThrow(failure);
        }
      }
    }

    private synchronized void replaceConnectionOrThrow(IOException failure) throws IOException {
      if (isTimedOut || Thread.currentThread().isInterrupted()) {
        throw failure;
      }
      connection.close();
      connection = new HttpConnection();
    }

    private StoreException readError(HttpResponse response) throws IOException {
      int status = response.getCode();
      byte[] body = connection.openBody(contentLength).readNBytes(MAX_ERROR_LENGTH);
      isBodyConsumed = status >= 300 && body.length < MAX_ERROR_LENGTH;
      String text = new String(body, StandardCharsets.ISO_8859_1);
      Matcher matcher = ERROR_CODE.matcher(text);
      Matcher message = ERROR_MESSAGE.matcher(text);
      String code = matcher.find() ? matcher.group(1) : null;
      var details =
          AwsErrorDetails.builder().errorCode(code).sdkHttpResponse(convertHead(response)).build();
      AwsServiceException error =
          S3Exception.builder()
              .statusCode(status)
              .awsErrorDetails(details)
              .clockSkew(signer.getClockSkew())
              .build();
      signer.recordFailure(error);
      return createError(
          S3Replies.classifyFailure(error),
          key,
          "status "
              + status
              + " "
              + Objects.toString(code, "without an error code")
              + (message.find() ? ": " + message.group(1) : ""),
          error);
    }

    private Future<?> startTimer() {
      recordProgress();
      long delayNanos = Math.min(STALL_NANOS, timeout.toNanos());
      return S3Clients.TIMER.scheduleWithFixedDelay(
          () -> checkProgress(delayNanos),
          delayNanos,
          delayNanos / CHECKS_PER_STALL,
          TimeUnit.NANOSECONDS);
    }

    private void recordProgress() {
      progressNanos = System.nanoTime();
    }

    private void checkProgress(long stallNanos) {
      long lastProgressNanos = progressNanos;
      long idleNanos = System.nanoTime() - lastProgressNanos;
      if (idleNanos >= stallNanos) {
        pool.closeConnectionsIdleSince(lastProgressNanos);
      }
      if (idleNanos >= timeout.toNanos()) {
        abortAfterTimeout();
      }
    }

    private synchronized void abortAfterTimeout() {
      if (!isClosed) {
        isTimedOut = true;
        connection.close();
      }
    }

    private StoreException createTransportError(Exception failure) {
      String reason = isTimedOut ? "the request timed out" : failure.toString();
      return createError(Kind.UNAVAILABLE, key, reason, failure);
    }
  }
}
