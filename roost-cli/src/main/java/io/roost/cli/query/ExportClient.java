package io.roost.cli.query;

import static io.roost.server.HttpResponses.STORE_FINGERPRINT_HEADER;
import static io.roost.server.HttpResponses.STORE_ID_HEADER;

import io.netty.handler.ssl.JdkSslContext;
import io.roost.cli.options.ClientOptions;
import io.roost.client.connection.Transports;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.StoreIds;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds a reader that accepts {@code GET /v1/export}. Not thread-safe. */
final class ExportClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** A Roaring export sends nothing during its first pass. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** {@code Roost-Versions} takes up to 39 KB, for 256 names of 128 characters. */
  private static final int MAX_HEADER_LENGTH = 64 << 10;

  /** Do not close {@code body}, because that would read the rest of an abandoned export. */
  record Export(String versions, @Nullable String tags, InputStream body) {}

  private final ClientOptions clientOptions;
  private final Duration probeInterval;
  private final Duration probeTimeout;
  private final CloseableHttpClient http;
  private @Nullable ReaderWatchdog watchdog;

  /** The store of the first reader that replied, even with a refusal. */
  private @Nullable String storeId;

  ExportClient(ClientOptions clientOptions) {
    this(clientOptions, PROBE_INTERVAL, PROBE_TIMEOUT);
  }

  ExportClient(ClientOptions clientOptions, Duration probeInterval, Duration probeTimeout) {
    this.clientOptions = clientOptions;
    this.probeInterval = probeInterval;
    this.probeTimeout = probeTimeout;
    this.http = createHttpClient(CONNECT_TIMEOUT, READ_TIMEOUT);
  }

  /** Retries refusals for as long as the Java client does for the other queries. */
  Export startExport(String target) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return connectToAnyReader(target);
      } catch (RoostException error) {
        if (!isTransientRefusal(error) || System.nanoTime() - deadlineNanos > 0) {
          throw error;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  @Override
  public void close() throws IOException {
    stopWatchdog();
    http.close();
  }

  private CloseableHttpClient createHttpClient(Duration connectTimeout, Duration readTimeout) {
    return HttpClients.createMinimal(
        PoolingHttpClientConnectionManagerBuilder.create()
            .setTlsSocketStrategy((socket, host, port, attachment, context) ->
                createTlsStrategy().upgrade(socket, host, port, attachment, context))
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .http1Config(Http1Config.custom().setMaxLineLength(MAX_HEADER_LENGTH).build())
                    .build())
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(Timeout.of(connectTimeout))
                    .setSocketTimeout(Timeout.of(readTimeout))
                    .build())
            .build());
  }

  private TlsSocketStrategy createTlsStrategy() {
    var tls = (JdkSslContext) Transports.createClientTlsContext(clientOptions.trustedCertificates);
    return new DefaultClientTlsStrategy(tls.context(), HostnameVerificationPolicy.BUILTIN, null);
  }

  private static boolean isTransientRefusal(RoostException error) {
    return error.getCode() == ErrorCode.OVERLOADED
        || error.getCode() == ErrorCode.STORE_UNAVAILABLE;
  }

  /** Skips servers that are silent, are no reader, or may belong to another installation. */
  private Export connectToAnyReader(String target) {
    List<HostPort> readers = clientOptions.getReaders();
    IOException lastFailure = null;
    RoostException lastRefusal = null;
    List<HttpHost> hosts = new ArrayList<>();
    for (HostPort reader : readers) {
      try {
        for (InetAddress address : InetAddress.getAllByName(reader.host())) {
          hosts.add(
              new HttpHost(
                  clientOptions.usesTls() ? "https" : "http",
                  address,
                  reader.host(),
                  reader.port()));
        }
      } catch (UnknownHostException failure) {
        lastFailure = failure;
      }
    }
    for (HttpHost reader : hosts) {
      var request = new HttpGet(target);
      try {
        boolean hasAlternative = lastRefusal != null || !reader.equals(hosts.getLast());
        ReaderWatchdog current = startWatchdog(reader, request);
        ClassicHttpResponse response =
            current.awaitResult(() -> sendRequest(reader, request), hasAlternative);
        if (response.getCode() == HttpStatus.SC_OK) {
          return openExport(reader, response, current);
        }
        RoostException refusal =
            current.awaitResult(() -> readError(reader, response), hasAlternative);
        if (!isTransientRefusal(refusal) && refusal.getCode() != ErrorCode.UNAUTHENTICATED) {
          throw refusal;
        }
        lastRefusal = lastRefusal == null || isTransientRefusal(refusal) ? refusal : lastRefusal;
      } catch (IOException failure) {
        request.cancel();
        lastFailure = failure;
      }
    }
    throw lastRefusal != null
        ? lastRefusal
        : new RoostException(
            ErrorCode.READER_UNAVAILABLE,
            "no reader of " + readers + " replied: " + lastFailure,
            lastFailure);
  }

  /** Replaces the watchdog of the previous request. */
  private ReaderWatchdog startWatchdog(HttpHost reader, HttpGet request) {
    stopWatchdog();
    watchdog =
        new ReaderWatchdog(
            probeInterval,
            () -> {
              try (CloseableHttpClient probe = createHttpClient(probeTimeout, probeTimeout)) {
                return probe.execute(reader, new HttpGet("/healthz"), _ -> true);
              }
            },
            request::cancel);
    return watchdog;
  }

  private void stopWatchdog() {
    if (watchdog != null) {
      watchdog.stop();
    }
  }

  private ClassicHttpResponse sendRequest(HttpHost reader, HttpGet request) throws IOException {
    String token = clientOptions.getToken();
    if (token.chars().anyMatch(Character::isISOControl)) {
      throw Arguments.createError("the token must not contain control characters");
    }
    if (!token.isEmpty()) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    if (storeId != null) {
      request.setHeader(
          StoreIds.isFingerprint(storeId) ? STORE_FINGERPRINT_HEADER : STORE_ID_HEADER, storeId);
    }
    ClassicHttpResponse response = http.executeOpen(reader, request, null);
    if (storeId == null) {
      storeId =
          findHeader(
              response,
              response.containsHeader(STORE_ID_HEADER)
                  ? STORE_ID_HEADER
                  : STORE_FINGERPRINT_HEADER);
    }
    return response;
  }

  private static @Nullable String findHeader(ClassicHttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  /** Requires the versions, and a body whose truncation would show. */
  private static Export openExport(
      HttpHost reader, ClassicHttpResponse response, ReaderWatchdog watchdog) throws IOException {
    String versions = findHeader(response, "Roost-Versions");
    HttpEntity body = response.getEntity();
    if (versions == null || body == null) {
      throw new IOException(reader + " is no Roost reader: its response lacks Roost-Versions");
    }
    if (!body.isChunked() && body.getContentLength() < 0) {
      throw new IOException("the response of " + reader + " is not chunked and has no length");
    }
    return new Export(
        versions,
        findHeader(response, "Roost-Version-Tags"),
        watchdog.watchBody(body.getContent()));
  }

  /** Throws unless the body is a Roost error. */
  private static RoostException readError(HttpHost reader, ClassicHttpResponse response)
      throws IOException {
    String statusMessage = reader + " replied with HTTP status " + response.getCode();
    try (response) {
      HttpEntity body = response.getEntity();
      JsonNode error =
          JsonMapper.shared()
              .readTree(body == null ? InputStream.nullInputStream() : body.getContent());
      ErrorCode code =
          Arrays.stream(ErrorCode.values())
              .filter(candidate -> candidate.getWireName().equals(error.path("code").asString("")))
              .findFirst()
              .orElseThrow(() -> new IOException(statusMessage));
      return new RoostException(code, error.path("message").asString(statusMessage));
    } catch (JacksonException malformed) {
      throw new IOException(statusMessage, malformed);
    }
  }
}
