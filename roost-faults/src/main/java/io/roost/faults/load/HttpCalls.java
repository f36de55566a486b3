package io.roost.faults.load;

import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Blocking HTTP requests to readers and writers. */
public final class HttpCalls {
  public static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();

  private HttpCalls() {}

  /** Sends a request with the read token. */
  public static HttpResponse<byte[]> sendRequest(String method, URI uri, byte... body)
      throws IOException, InterruptedException {
    return sendWithToken(ClusterAccess.READ_TOKEN, method, uri, body);
  }

  public static HttpResponse<byte[]> sendWithToken(
      @Nullable String token, String method, URI uri, byte... body)
      throws IOException, InterruptedException {
    var publisher = body.length == 0 ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).timeout(TIMEOUT).method(method, publisher);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return CLIENT.send(request.build(), BodyHandlers.ofByteArray());
  }

  /** Returns the values of the service's unlabelled metrics, by name. */
  public static ToLongFunction<String> readMetrics(URI service, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(service.resolve("/metrics"))
            .timeout(timeout)
            .header("Authorization", "Bearer " + ClusterAccess.READ_TOKEN)
            .build();
    HttpResponse<String> response = CLIENT.send(request, BodyHandlers.ofString());
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException(request.uri() + " returned status " + response.statusCode());
    }
    return name ->
        response
            .body()
            .lines()
            .filter(line -> line.startsWith(name + " "))
            .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException(request.uri() + " has no metric " + name));
  }

  public static JsonNode parseBody(HttpResponse<byte[]> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  /** A retry hint counts only if both the body and the header have it. */
  static Response parseError(HttpResponse<byte[]> response) {
    JsonNode body = parseBody(response);
    boolean hasHeader = response.headers().firstValue("Retry-After").isPresent();
    return Response.ofError(
        Outcome.parseCode(body.required("code").asString()),
        hasHeader ? body.path("retry_after_ms").asLong(0) : 0,
        body.required("message").asString());
  }
}
