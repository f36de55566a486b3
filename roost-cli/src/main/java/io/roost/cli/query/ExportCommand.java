package io.roost.cli.query;

import static io.roost.server.HttpResponses.STORE_ID_HEADER;

import io.netty.handler.ssl.JdkSslContext;
import io.roost.cli.options.ClientOptions;
import io.roost.client.connection.Transports;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.BasicHttpClientConnectionManager;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Copies the response of {@code GET /v1/export}, whose chunked encoding reveals a truncation. */
@Command(name = "export", description = "Write all ids of a result as text or portable Roaring.")
public final class ExportCommand implements Callable<Integer> {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int READ_TIMEOUT_MILLIS = 300_000;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  enum Format {
    TEXT,
    ROARING
  }

  @Parameters(index = "0", paramLabel = "EXPR", description = QueryCommand.EXPRESSION_DESCRIPTION)
  private String expression = "";

  @Option(
      names = "--format",
      paramLabel = "text|roaring",
      description = "Default: roaring for a .roaring output file, otherwise one id per line.")
  private @Nullable Format format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "A file to create or replace once the export is complete. Default: stdout.")
  private @Nullable Path outputFile;

  @Mixin private final RangeOptions rangeOptions = new RangeOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  /** The store of the first reader that replied, even with a refusal. */
  private @Nullable String storeId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String target = createRequestTarget();
    if (outputFile != null) {
      validateOutputFile(outputFile.toAbsolutePath());
    }
    try (CloseableHttpClient http = createHttpClient()) {
      copyResponse(startExport(http, target));
    }
    return 0;
  }

  /** Leaves the body open, because closing it would read the rest of an abandoned export. */
  private void copyResponse(ClassicHttpResponse response) throws IOException {
    try {
      InputStream body = response.getEntity().getContent();
      if (outputFile == null) {
        // System.out would hide a full disk or a closed pipe.
        body.transferTo(StandardOutput.STREAM);
      } else {
        replaceFile(body, outputFile);
      }
    } catch (IOException failure) {
      throw new IOException("the export is incomplete: " + failure.getMessage(), failure);
    }
    System.err.println("versions: " + findHeader(response, "Roost-Versions"));
  }

  /** Unlike the JDK's clients, this one tries every address of a host name. */
  private CloseableHttpClient createHttpClient() {
    var connections =
        BasicHttpClientConnectionManager.create(
            _ -> clientOptions.usesTls() ? createTlsStrategy() : null);
    connections.setConnectionConfig(
        ConnectionConfig.custom()
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .setSocketTimeout(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .build());
    return HttpClients.createMinimal(connections);
  }

  private TlsSocketStrategy createTlsStrategy() {
    var tls = (JdkSslContext) Transports.createClientTlsContext(clientOptions.trustedCertificates);
    return new DefaultClientTlsStrategy(tls.context(), HostnameVerificationPolicy.BUILTIN, null);
  }

  private String createRequestTarget() {
    String query = QueryCommand.requireFirstVersions(expression);
    IdRange range = rangeOptions.getRange();
    boolean hasRoaringExtension = outputFile != null && outputFile.toString().endsWith(".roaring");
    Format chosen = format != null ? format : hasRoaringExtension ? Format.ROARING : Format.TEXT;
    return "/v1/export?q=%s&format=%s&from=%s&to=%s"
        .formatted(
            URLEncoder.encode(query, StandardCharsets.UTF_8),
            chosen.name().toLowerCase(Locale.ROOT),
            range.from(),
            range.to());
  }

  private static void validateOutputFile(Path file) {
    boolean isValid =
        Files.exists(file, LinkOption.NOFOLLOW_LINKS)
            ? Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
            : Files.isDirectory(file.resolveSibling("."));
    if (!isValid) {
      throw Arguments.createError(
          "--output must be a regular file in an existing directory, got "
              + Arguments.quoteValue(file.toString()));
    }
  }

  /** Retries refusals for as long as the Java client does for the other queries. */
  private ClassicHttpResponse startExport(HttpClient http, String target)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return connectToAnyReader(http, target);
      } catch (RoostException error) {
        if (!isTransientRefusal(error) || System.nanoTime() - deadlineNanos > 0) {
          throw error;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private static boolean isTransientRefusal(RoostException error) {
    return error.getCode() == ErrorCode.OVERLOADED
        || error.getCode() == ErrorCode.STORE_UNAVAILABLE;
  }

  /** Returns the response of the first reader that accepts the export. */
  private ClassicHttpResponse connectToAnyReader(HttpClient http, String target) {
    IOException lastFailure = null;
    RoostException lastRefusal = null;
    for (HostPort reader : clientOptions.getReaders()) {
      try {
        ClassicHttpResponse response = sendRequest(http, reader, target);
        if (response.getCode() == HttpStatus.SC_OK) {
          return response;
        }
        lastRefusal = readError(response);
        if (!isTransientRefusal(lastRefusal)) {
          break;
        }
      } catch (IOException failure) {
        lastFailure = failure;
      }
    }
    throw lastRefusal != null
        ? lastRefusal
        : new RoostException(
            ErrorCode.READER_UNAVAILABLE,
            "no reader of " + clientOptions.getReaders() + " replied: " + lastFailure,
            lastFailure);
  }

  private ClassicHttpResponse sendRequest(HttpClient http, HostPort reader, String target)
      throws IOException {
    URI uri = URI.create((clientOptions.usesTls() ? "https://" : "http://") + reader + target);
    var request = new HttpGet(uri);
    String token = clientOptions.getToken();
    if (token.chars().anyMatch(Character::isISOControl)) {
      throw Arguments.createError("the token must not contain control characters");
    }
    if (!token.isEmpty()) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    if (storeId != null) {
      request.setHeader(STORE_ID_HEADER, storeId);
    }
    ClassicHttpResponse response = http.executeOpen(HttpHost.create(uri), request, null);
    if (storeId == null) {
      storeId = findHeader(response, STORE_ID_HEADER);
    }
    return response;
  }

  private static @Nullable String findHeader(ClassicHttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  private static RoostException readError(ClassicHttpResponse response) throws IOException {
    String statusMessage = "the reader replied with HTTP status " + response.getCode();
    try (response) {
      HttpEntity body = response.getEntity();
      JsonNode error =
          JsonMapper.shared()
              .readTree(body == null ? InputStream.nullInputStream() : body.getContent());
      ErrorCode code =
          Arrays.stream(ErrorCode.values())
              .filter(candidate -> candidate.getWireName().equals(error.path("code").asString("")))
              .findFirst()
              .orElse(ErrorCode.INTERNAL);
      return new RoostException(code, error.path("message").asString(statusMessage));
    } catch (JacksonException malformed) {
      return new RoostException(ErrorCode.INTERNAL, statusMessage, malformed);
    }
  }

  private static void replaceFile(InputStream content, Path file) throws IOException {
    Path partialFile = file.resolveSibling("." + UUID.randomUUID() + ".partial");
    partialFile.toFile().deleteOnExit();
    try {
      Files.copy(content, partialFile);
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }
}
