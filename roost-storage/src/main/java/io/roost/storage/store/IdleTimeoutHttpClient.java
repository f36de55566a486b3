package io.roost.storage.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Aborts a request that neither sends nor receives for too long, whatever its total duration.
 *
 * <p>Socket buffers and proxies can hold megabytes of an upload, whose progress the sender cannot
 * observe. So an upload's idle timeout adds the expected transfer time of its body: twice what the
 * last large upload took per byte, within 1 to 60 s per MB. One that timed out counts too, so the
 * timeout doubles until it suits the link.
 *
 * <p>The requests that check a connection have their own timeouts. That of the request which waits
 * for them starts anew after each.
 */
final class IdleTimeoutHttpClient implements SdkHttpClient {
  private static final long MAX_NANOS_PER_BYTE = 60_000;

  /** A shorter upload measures latency, not bandwidth. */
  private static final int MIN_SAMPLE_LENGTH = 256 << 10;

  /** A store may process every part again. This allows 0.1 s for each 80 bytes of a part list. */
  private static final long COMPLETION_NANOS_PER_BYTE = 1_250_000;

  private static final int CHECKS_PER_TIMEOUT = 10;

  private static final ScopedValue<Exchange> CALLING_EXCHANGE = ScopedValue.newInstance();

  /** The SDK closes only the HTTP clients that it builds itself. */
  record Factory(Function<AttributeMap, SdkHttpClient> delegate, Duration timeout)
      implements SdkHttpClient.Builder<Factory> {
    @Override
    public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
      return new IdleTimeoutHttpClient(delegate.apply(defaults), timeout);
    }
  }

  private interface Transfer<T> {
    T run() throws IOException;
  }

  private final SdkHttpClient delegate;
  private final long timeoutNanos;
  private volatile long uploadNanosPerByte = S3Clients.TIMEOUT_NANOS_PER_BYTE;

  /** {@code delegate} must have no socket timeout of its own. */
  IdleTimeoutHttpClient(SdkHttpClient delegate, Duration timeout) {
    this.delegate = delegate;
    this.timeoutNanos = timeout.toNanos();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new Exchange(request);
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class Exchange implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private final long bodyLength;
    private final boolean isPut;
    private volatile long progressNanos;
    private volatile boolean isTimedOut;
    private volatile boolean isWaitingForCheck;
    private long startNanos;

    Exchange(HttpExecuteRequest original) {
      bodyLength =
          Long.parseLong(original.httpRequest().firstMatchingHeader("Content-Length").orElse("0"));
      isPut = original.httpRequest().method() == SdkHttpMethod.PUT;
      var observed = HttpExecuteRequest.builder().request(original.httpRequest());
      original
          .contentStreamProvider()
          .ifPresent(
              body -> observed.contentStreamProvider(() -> observeRequestBody(body.newStream())));
      request = delegate.prepareRequest(observed.build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      if (!CALLING_EXCHANGE.isBound()) {
        return sendRequest();
      }
      Exchange waiting = CALLING_EXCHANGE.get();
      waiting.isWaitingForCheck = true;
      try {
        return sendRequest();
      } finally {
        waiting.startNanos = System.nanoTime();
        waiting.progressNanos = waiting.startNanos;
        waiting.isWaitingForCheck = false;
      }
    }

    private HttpExecuteResponse sendRequest() throws IOException {
      startNanos = System.nanoTime();
      boolean isSuccessful = false;
      try {
        HttpExecuteResponse response =
            runWithTimeout(() -> ScopedValue.where(CALLING_EXCHANGE, this).call(request::call));
        isSuccessful = response.httpResponse().isSuccessful();
        var observed = HttpExecuteResponse.builder().response(response.httpResponse());
        response
            .responseBody()
            .ifPresent(body ->
                observed.responseBody(
                    AbortableInputStream.create(observeResponseBody(body), body)));
        return observed.build();
      } finally {
        if (isPut && bodyLength >= MIN_SAMPLE_LENGTH && (isSuccessful || isTimedOut)) {
          uploadNanosPerByte =
              Math.clamp(
                  2 * (System.nanoTime() - startNanos) / bodyLength,
                  S3Clients.TIMEOUT_NANOS_PER_BYTE,
                  MAX_NANOS_PER_BYTE);
        }
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    /** The HTTP client reads more of the body once the socket has accepted the previous bytes. */
    private InputStream observeRequestBody(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] destination, int offset, int length) throws IOException {
          progressNanos = System.nanoTime();
          return in.read(destination, offset, length);
        }
      };
    }

    private InputStream observeResponseBody(InputStream body) {
      return new InputStream() {
        @Override
        public int read() throws IOException {
          return runWithTimeout(body::read);
        }

        @Override
        public int read(byte[] destination, int offset, int length) throws IOException {
          return runWithTimeout(() -> body.read(destination, offset, length));
        }

        // Closing reads the rest of the body.
        @Override
        public void close() throws IOException {
          runWithTimeout(() -> {
            body.close();
            return true;
          });
        }
      };
    }

    private <T> T runWithTimeout(Transfer<T> transfer) throws IOException {
      progressNanos = System.nanoTime();
      long periodNanos = timeoutNanos / CHECKS_PER_TIMEOUT;
      Future<?> timer =
          S3Clients.TIMER.scheduleWithFixedDelay(
              this::abortIfIdle, timeoutNanos, periodNanos, TimeUnit.NANOSECONDS);
      try {
        return transfer.run();
      } catch (IOException | IllegalStateException failure) {
        if (!isTimedOut) {
          throw failure;
        }
        long idleMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - progressNanos);
        var timeout =
            new SocketTimeoutException("the request made no progress for " + idleMillis + " ms");
        timeout.initCause(failure);
        throw timeout;
      } finally {
        timer.cancel(false);
      }
    }

    private void abortIfIdle() {
      long nanosPerByte = isPut ? uploadNanosPerByte : COMPLETION_NANOS_PER_BYTE;
      if (!isWaitingForCheck
          && System.nanoTime() - progressNanos >= timeoutNanos + bodyLength * nanosPerByte) {
        isTimedOut = true;
        request.abort();
      }
    }
  }
}
