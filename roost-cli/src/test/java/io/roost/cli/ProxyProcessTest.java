package io.roost.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a command against a mock proxy. An empty hosts file keeps it from resolving any name. */
class ProxyProcessTest {
  private static final String CHALLENGE =
      "HTTP/1.1 407 Denied\r\nProxy-Authenticate: Basic realm=\"test\"\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

  @ParameterizedTest
  @ValueSource(strings = {"store.test", "sts.test"})
  void connectsThroughHttpsProxyWithItsCredentials(String host, @TempDir Path directory)
      throws Exception {
    var command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "list",
                "--store=s3://roost",
                "--endpoint=https://store.test")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    try (var proxy = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
      proxy.setSoTimeout(120_000);
      Map<String, String> environment = command.environment();
      environment.clear();
      environment.put("HTTPS_PROXY", "http://user:p%40ss@127.0.0.1:" + proxy.getLocalPort());
      environment.put("AWS_EC2_METADATA_DISABLED", "true");
      environment.put("AWS_REGION", "us-east-1");
      environment.putAll(
          host.equals("store.test")
              ? Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", "test")
              : Map.of(
                  "AWS_ENDPOINT_URL_STS", "https://sts.test",
                  "AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/test",
                  "AWS_WEB_IDENTITY_TOKEN_FILE",
                      Files.writeString(directory.resolve("token"), "test").toString()));
      Process process = command.start();
      try {
        List<String> request;
        do {
          request = challengeRequest(proxy);
          assertThat(request.getFirst()).startsWith("CONNECT " + host + ":443 ");
        } while (request.stream().noneMatch(line -> line.startsWith("Proxy-Authorization")));
        assertThat(request)
            .contains(
                "Proxy-Authorization: Basic "
                    + Base64.getEncoder().encodeToString("user:p@ss".getBytes(US_ASCII)));
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static List<String> challengeRequest(ServerSocket proxy) throws IOException {
    try (Socket socket = proxy.accept()) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      List<String> lines = input.lines().takeWhile(line -> !line.isEmpty()).toList();
      socket.getOutputStream().write(CHALLENGE.getBytes(US_ASCII));
      return lines;
    }
  }
}
