package io.roost.devstore;

import io.netty.handler.codec.http.QueryStringEncoder;
import io.netty.handler.ssl.JdkSslContext;
import io.roost.client.connection.Transports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes the settings and faults of a running test store and reads its counters. Calls go to every
 * shard, block, and throw {@link UncheckedIOException} if one is unreachable. Thread-safe.
 */
public final class StoreControlClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final List<URI> endpoints;
  private final @Nullable String token;
  private final HttpClient httpClient;

  public StoreControlClient(URI endpoint) {
    this(List.of(endpoint), null);
  }

  public StoreControlClient(List<URI> endpoints, @Nullable String token) {
    this(endpoints, token, null);
  }

  /** HTTPS endpoints are verified with the PEM file {@code trustedCertificates}, if given. */
  public StoreControlClient(
      List<URI> endpoints, @Nullable String token, @Nullable Path trustedCertificates) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (trustedCertificates != null) {
      builder.sslContext(
          ((JdkSslContext) Transports.createClientTlsContext(trustedCertificates)).context());
    }
    this.httpClient = builder.build();
    this.endpoints = List.copyOf(endpoints);
    this.token = token;
  }

  /** Returns the settings of the first shard. */
  public StoreSettings getSettings() {
    String body = send(endpoints.getFirst(), "GET", ControlApi.SETTINGS_PATH, null);
    return ControlApi.JSON.readValue(body, StoreSettings.class);
  }

  /** Replaces the settings. Each shard enforces the rate limits by itself. */
  public void setSettings(StoreSettings settings) {
    sendToAll("PATCH", ControlApi.SETTINGS_PATH, settings);
  }

  /** Appends a rule. A request gets at most one fault, from the earliest rule that selects it. */
  public void addFault(FaultRule rule) {
    sendToAll("POST", ControlApi.FAULTS_PATH, rule);
  }

  /** Removes one rule that equals {@code rule}, if there is any. */
  public void removeFault(FaultRule rule) {
    sendToAll("DELETE", ControlApi.FAULTS_PATH, rule);
  }

  public void clearFaults() {
    sendToAll("DELETE", ControlApi.FAULTS_PATH, null);
  }

  public StoreStatistics getStatistics() {
    return new StoreStatistics(
        sendToAll("GET", ControlApi.STATISTICS_PATH, null).stream()
            .map(body -> ControlApi.JSON.readValue(body, StoreStatistics.class))
            .flatMap(statistics -> statistics.counters().stream())
            .toList());
  }

  /** Returns the bytes sent of the objects under {@code keyPrefix}, deleted ones included. */
  public long getObjectBytesSent(
      String bucket, String keyPrefix, String... excludedClientPrefixes) {
    var query = new QueryStringEncoder(ControlApi.OBJECT_BYTES_PATH);
    query.addParam("prefix", bucket + "/" + keyPrefix);
    List.of(excludedClientPrefixes).forEach(prefix -> query.addParam("except_client", prefix));
    return sendToAll("GET", query.toString(), null).stream().mapToLong(Long::parseLong).sum();
  }

  @Override
  public void close() {
    httpClient.close();
  }

  private List<String> sendToAll(String method, String path, @Nullable Object body) {
    return endpoints.stream().map(endpoint -> send(endpoint, method, path, body)).toList();
  }

  private String send(URI endpoint, String method, String path, @Nullable Object body) {
    URI uri = endpoint.resolve(path);
    String json = body == null ? "" : ControlApi.JSON.writeValueAsString(body);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).timeout(TIMEOUT).method(method, BodyPublishers.ofString(json));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      HttpResponse<String> response = httpClient.send(request.build(), BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException("status " + response.statusCode() + ": " + response.body());
      }
      return response.body();
    } catch (IOException failure) {
      throw new UncheckedIOException(method + " " + uri + " failed: " + failure, failure);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(method + " " + uri + " was interrupted", failure);
    }
  }
}
