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
import java.net.HttpURLConnection;
import java.net.Proxy;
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
import javax.net.ssl.HttpsURLConnection;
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
    HttpURLConnection connection = startExport(target);
    try (InputStream body = connection.getInputStream()) {
      if (outputFile == null) {
        // System.out would hide a full disk or a closed pipe.
        body.transferTo(StandardOutput.STREAM);
      } else {
        replaceFile(body, outputFile);
      }
    } catch (IOException failure) {
      throw new IOException("the export is incomplete: " + failure.getMessage(), failure);
    }
    System.err.println("versions: " + connection.getHeaderField("Roost-Versions"));
    return 0;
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
  private HttpURLConnection startExport(String target) throws InterruptedException {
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

  private static boolean isTransientRefusal(RoostException error) {
    return error.getCode() == ErrorCode.OVERLOADED
        || error.getCode() == ErrorCode.STORE_UNAVAILABLE;
  }

  /** Returns the connection to the first reader that accepts the export. */
  private HttpURLConnection connectToAnyReader(String target) {
    IOException lastFailure = null;
    RoostException lastRefusal = null;
    for (HostPort reader : clientOptions.getReaders()) {
      try {
        HttpURLConnection connection = sendRequest(reader, target);
        if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
          return connection;
        }
        lastRefusal = readError(connection);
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

  private HttpURLConnection sendRequest(HostPort reader, String target) throws IOException {
    URI uri = URI.create((clientOptions.usesTls() ? "https://" : "http://") + reader + target);
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      var tls =
          (JdkSslContext) Transports.createClientTlsContext(clientOptions.trustedCertificates);
      secureConnection.setSSLSocketFactory(tls.context().getSocketFactory());
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    String token = clientOptions.getToken();
    if (token.chars().anyMatch(Character::isISOControl)) {
      // The JDK's own error would print the token.
      throw Arguments.createError("the token must not contain control characters");
    }
    if (!token.isEmpty()) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    if (storeId != null) {
      connection.setRequestProperty(STORE_ID_HEADER, storeId);
    }
    connection.getResponseCode();
    if (storeId == null) {
      storeId = connection.getHeaderField(STORE_ID_HEADER);
    }
    return connection;
  }

  private static RoostException readError(HttpURLConnection connection) throws IOException {
    String statusMessage = "the reader replied with HTTP status " + connection.getResponseCode();
    try (InputStream body = connection.getErrorStream()) {
      JsonNode error =
          JsonMapper.shared().readTree(body == null ? InputStream.nullInputStream() : body);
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
