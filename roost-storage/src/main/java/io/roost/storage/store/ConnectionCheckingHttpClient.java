package io.roost.storage.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.DefaultClientConnectionReuseStrategy;
import org.apache.hc.client5.http.impl.DefaultConnectionKeepAliveStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.HttpClientConnection;
import org.apache.hc.core5.http.io.HttpResponseInformationCallback;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Runs a check on each connection before the connection carries a request. The SDK's own client has
 * no such hook. The requests that the check makes on its thread use that connection. Thread-safe.
 */
final class ConnectionCheckingHttpClient implements SdkHttpClient {
  private static final ScopedValue<ConnectionUnderCheck> CONNECTION_UNDER_CHECK =
      ScopedValue.newInstance();

  /** The greatest number of requests of one check. */
  static final int MAX_CHECK_REQUEST_COUNT = 2;

  private static final class ConnectionUnderCheck {
    final ManagedHttpClientConnection connection;
    boolean isClosedByServer;

    ConnectionUnderCheck(ManagedHttpClientConnection connection) {
      this.connection = connection;
    }

    /** A timeout must not count as a lack of keep-alive, which lets requests skip their check. */
    void checkOpen() throws IOException {
      if (!connection.isOpen()) {
        throw isClosedByServer
            ? new ClosedByServerException()
            : new IOException("the connection failed during its check");
      }
    }
  }

  /** The connection closed during its check, as every one does at a server without keep-alive. */
  private static final class ClosedByServerException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private static final String SKIP_CHECK_ATTRIBUTE = "roost.skip-check";

  /**
   * After this many checks in a row have closed their connections, the server has no keep-alive.
   */
  static final int MAX_CONSECUTIVE_CLOSE_COUNT = 8;

  private final Map<Socket, Long> checkedGenerationsBySocket =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final AtomicLong consecutiveCloseCount = new AtomicLong();
  private final ConnectionCheck check;
  private final ConnectionCheck.KeyReader keyReader;
  private final CloseableHttpClient client;

  /** {@code keyReader} must send its requests through this client. */
  ConnectionCheckingHttpClient(
      ConnectionCheck check,
      ConnectionCheck.KeyReader keyReader,
      StoreTls tls,
      DnsResolver addresses,
      int maxConnections,
      Duration timeout) {
    this.check = check;
    this.keyReader = keyReader;
    Timeout connectTimeout = Timeout.of(S3Clients.getConnectTimeout(timeout));
    var connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnTotal(maxConnections)
            .setMaxConnPerRoute(maxConnections)
            .setDnsResolver(addresses)
            .setTlsSocketStrategy(
                new DefaultClientTlsStrategy(
                    tls.createContext(), HostnameVerificationPolicy.BUILTIN, null))
            .setDefaultSocketConfig(SocketConfig.custom().setSoTimeout(Timeout.DISABLED).build())
            .setDefaultConnectionConfig(
                ConnectionConfig.custom().setConnectTimeout(connectTimeout).build())
            .build();
    client =
        HttpClients.custom()
            .setConnectionManager(connections)
            .setRequestExecutor(new CheckingExecutor())
            // So the retry after a timeout takes no connection that died together with the first.
            .setKeepAliveStrategy((response, context) ->
                DefaultConnectionKeepAliveStrategy.INSTANCE
                    .getKeepAliveDuration(response, context)
                    .min(TimeValue.of(timeout)))
            .evictExpiredConnections()
            .setConnectionReuseStrategy(ConnectionCheckingHttpClient::isReusable)
            .setDefaultRequestConfig(
                RequestConfig.custom()
                    .setConnectionRequestTimeout(Timeout.of(timeout))
                    .setProtocolUpgradeEnabled(false)
                    .setAuthenticationEnabled(false)
                    .build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .disableConnectionState()
            .build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return CONNECTION_UNDER_CHECK.isBound()
        ? new CheckRequest(request.httpRequest(), CONNECTION_UNDER_CHECK.get())
        : new PooledRequest(request);
  }

  @Override
  public void close() {
    client.close(CloseMode.GRACEFUL);
  }

  /** MinIO closes the connection silently after it refuses a conditional PUT. */
  private static boolean isReusable(
      HttpRequest request, HttpResponse response, HttpContext context) {
    Header server = response.getFirstHeader("Server");
    boolean isRefusedByMinio =
        request.getMethod().equals("PUT")
            && response.getCode() >= 300
            && server != null
            && server.getValue().startsWith("MinIO");
    return !isRefusedByMinio
        && DefaultClientConnectionReuseStrategy.INSTANCE.keepAlive(request, response, context);
  }

  private static HttpUriRequestBase convertRequest(SdkHttpRequest request) {
    var converted = new HttpUriRequestBase(request.method().name(), request.getUri());
    request.forEachHeader((name, values) -> {
      if (!name.equalsIgnoreCase("Content-Length")) {
        values.forEach(value -> converted.addHeader(name, value));
      }
    });
    converted.setHeader("Host", request.getUri().getRawAuthority());
    return converted;
  }

  private static HttpExecuteResponse convertResponse(
      ClassicHttpResponse response, @Nullable AbortableInputStream body) {
    var head =
        SdkHttpResponse.builder()
            .statusCode(response.getCode())
            .statusText(response.getReasonPhrase());
    response
        .headerIterator()
        .forEachRemaining(header -> head.appendHeader(header.getName(), header.getValue()));
    return HttpExecuteResponse.builder().response(head.build()).responseBody(body).build();
  }

  private final class CheckingExecutor extends HttpRequestExecutor {
    @Override
    public ClassicHttpResponse execute(
        ClassicHttpRequest request,
        HttpClientConnection connection,
        HttpResponseInformationCallback callback,
        HttpContext context)
        throws IOException, HttpException {
      var managed = (ManagedHttpClientConnection) connection;
      Socket socket = managed.getSocket();
      long generation = check.getGeneration();
      if (!Objects.equals(checkedGenerationsBySocket.get(socket), generation)
          && context.getAttribute(SKIP_CHECK_ATTRIBUTE) == null) {
        var underCheck = new ConnectionUnderCheck(managed);
        try {
          if (ScopedValue.where(CONNECTION_UNDER_CHECK, underCheck)
              .call(() -> check.checkConnection(keyReader))) {
            checkedGenerationsBySocket.put(socket, generation);
          }
        } catch (StoreException failure) {
          if (!(failure.getCause() instanceof SdkClientException cause
              && cause.getCause() instanceof ClosedByServerException)) {
            throw failure;
          }
        }
        underCheck.checkOpen();
        consecutiveCloseCount.set(0);
      }
      return super.execute(request, connection, callback, context);
    }
  }

  private final class PooledRequest implements ExecutableHttpRequest {
    private final HttpExecuteRequest original;
    private final HttpUriRequestBase request;

    PooledRequest(HttpExecuteRequest original) {
      this.original = original;
      request = convertRequest(original.httpRequest());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      long length =
          Long.parseLong(original.httpRequest().firstMatchingHeader("Content-Length").orElse("-1"));
      original
          .contentStreamProvider()
          .ifPresent(
              body -> request.setEntity(new InputStreamEntity(body.newStream(), length, null)));
      ClassicHttpResponse response = sendRequest();
      HttpEntity entity = response.getEntity();
      return convertResponse(
          response, entity == null ? null : AbortableInputStream.create(entity.getContent(), this));
    }

    private ClassicHttpResponse sendRequest() throws IOException {
      var context = HttpClientContext.create();
      while (true) {
        try {
          return client.executeOpen(null, request, context);
        } catch (ClosedByServerException _) {
          // Without keep-alive, no check can precede a request on its connection.
          if (consecutiveCloseCount.incrementAndGet() >= MAX_CONSECUTIVE_CLOSE_COUNT) {
            context.setAttribute(SKIP_CHECK_ATTRIBUTE, true);
          }
        }
      }
    }

    @Override
    public void abort() {
      request.abort();
    }
  }

  /** A GET of a small object. */
  private record CheckRequest(SdkHttpRequest request, ConnectionUnderCheck underCheck)
      implements ExecutableHttpRequest {
    @Override
    public HttpExecuteResponse call() throws IOException {
      underCheck.checkOpen();
      ManagedHttpClientConnection connection = underCheck.connection;
      var executor = new HttpRequestExecutor();
      var context = HttpCoreContext.create();
      ClassicHttpRequest converted = convertRequest(request);
      try {
        ClassicHttpResponse response = executor.execute(converted, connection, context);
        HttpEntity entity = response.getEntity();
        InputStream body =
            new ByteArrayInputStream(
                entity == null ? new byte[0] : EntityUtils.toByteArray(entity));
        if (!executor.keepAlive(converted, response, connection, context)) {
          underCheck.isClosedByServer = true;
          abort();
        }
        return convertResponse(response, AbortableInputStream.create(body));
      } catch (IOException | HttpException failure) {
        abort();
        throw new IOException(failure.toString(), failure);
      }
    }

    @Override
    public void abort() {
      underCheck.connection.close(CloseMode.IMMEDIATE);
    }
  }
}
