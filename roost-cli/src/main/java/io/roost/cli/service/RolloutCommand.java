package io.roost.cli.service;

import io.netty.handler.ssl.JdkSslContext;
import io.roost.client.connection.Transports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "rollout",
    hidden = true,
    description = "Replace a Helm release's outdated readers one at a time.")
final class RolloutCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--release",
      required = true,
      paramLabel = "NAME",
      description = "The Helm release.")
  private String release = "";

  @Option(
      names = "--volume-mib",
      paramLabel = "N",
      description = "Expand the readers' smaller volumes to this size.")
  private long volumeMib;

  @Option(names = "--api-server", paramLabel = "URL", description = "Default: ${DEFAULT-VALUE}.")
  private URI apiServer = URI.create("https://kubernetes.default.svc");

  @Option(
      names = "--service-account",
      paramLabel = "DIR",
      description = "Has the files token, namespace and ca.crt. Default: the pod's.")
  private Path accountDirectory = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

  @Override
  public Integer call() throws IOException, InterruptedException {
    var tls = (JdkSslContext) Transports.createClientTlsContext(accountDirectory.resolve("ca.crt"));
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(tls.context())
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      var rollout =
          new ReaderRollout(
              (method, path, body) -> sendRequest(client, method, path, body),
              readAccountFile("namespace"),
              release);
      while (true) {
        try {
          rollout.replaceNextPod();
          if (volumeMib > 0) {
            rollout.expandVolumes(volumeMib);
          }
        } catch (IOException failure) {
          LoggerFactory.getLogger(RolloutCommand.class)
              .warn("A request to {} failed: {}", apiServer, failure.toString());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private JsonNode sendRequest(HttpClient client, String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(apiServer.resolve(path))
            .timeout(REQUEST_TIMEOUT)
            // The kubelet rotates the token.
            .header("Authorization", "Bearer " + readAccountFile("token"))
            .header(
                "Content-Type",
                method.equals("PATCH") ? "application/merge-patch+json" : "application/json")
            .method(
                method,
                body == null
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)))
            .build();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "%s %s returned %d: %s"
              .formatted(method, path, response.statusCode(), response.body().strip()));
    }
    return JsonMapper.shared().readTree(response.body());
  }

  private String readAccountFile(String name) throws IOException {
    return Files.readString(accountDirectory.resolve(name)).strip();
  }
}
