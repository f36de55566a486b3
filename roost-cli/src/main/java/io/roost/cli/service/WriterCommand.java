package io.roost.cli.service;

import io.roost.cli.options.ClientOptions;
import io.roost.cli.options.CollectorFlags;
import io.roost.cli.options.DurationConverter;
import io.roost.cli.options.StoreOptions;
import io.roost.cli.options.TokenSources;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.storage.store.StoreLocation;
import io.roost.writer.service.RestartingWriter;
import io.roost.writer.service.WriterSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "writer", description = "Publish over HTTP and collect garbage.")
final class WriterCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterCommand.class);

  @Mixin private final StoreOptions storeOptions = new StoreOptions();
  @Mixin private final ServerTlsOptions tlsOptions = new ServerTlsOptions();
  @Mixin private final CollectorFlags collectorFlags = new CollectorFlags();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address to bind. Beyond loopback it needs a token. Default: ${DEFAULT-VALUE}.")
  private HostPort listenAddress = new HostPort("127.0.0.1", ClientOptions.DEFAULT_READER_PORT - 1);

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "The publishing token, which must differ from the readers' token. Default: ROOST_PUBLISH_TOKEN.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Publishing tokens, one a line. Changes are reloaded. Default: ROOST_PUBLISH_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--metrics-token-file",
      paramLabel = "FILE",
      description =
          "Tokens that authorize only /metrics. Default: ROOST_TOKEN_FILE, or ROOST_TOKEN.")
  private @Nullable Path metricsTokenFile;

  @Option(
      names = "--max-loads",
      paramLabel = "N",
      description = "Concurrent loads. More are refused with 429. Default: ${DEFAULT-VALUE}.")
  private int maxLoadCount = 128;

  @Option(
      names = "--read-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "The longest pause in an upload, and the longest wait for memory or for earlier loads. Default: 60s.")
  private Duration readTimeout = Duration.ofMinutes(1);

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long SIGTERM waits for loads in progress. Default: 25s.")
  private Duration drainTimeout = Duration.ofSeconds(25);

  @Option(
      names = "--gc-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The pause between collections. Default: 5m.")
  private Duration collectionInterval = Duration.ofMinutes(5);

  @Override
  public Integer call() throws InterruptedException {
    var settings =
        new WriterSettings(
            listenAddress,
            createPublishToken(),
            tlsOptions.loadContext(),
            maxLoadCount,
            readTimeout,
            collectorFlags.createOptions(),
            collectionInterval);
    StoreLocation location = storeOptions.getLocation();
    var writer =
        new RestartingWriter(settings, location, StoreOptions.selectRebuildConnectionCount());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(writer), "roost-drain"));
    LOGGER.info("Publishing to {} on {}", location, writer.getAddress());
    writer.restartOnStoreChanges();
    return 0;
  }

  /** Ignoring a lone {@code ROOST_TOKEN} would let any local process publish without a token. */
  private AccessToken createPublishToken() {
    Tokens readTokens = TokenSources.loadTokens(null, null, "ROOST_TOKEN");
    Tokens metricsTokens =
        metricsTokenFile == null ? readTokens : Tokens.watchFile(metricsTokenFile);
    Tokens tokens = TokenSources.loadServerTokens(token, tokenFile, "ROOST_PUBLISH_TOKEN");
    tokens.addValidator(next -> checkPublishTokens(next, metricsTokens, readTokens));
    return new AccessToken(tokens, metricsTokens, readTokens);
  }

  private static void checkPublishTokens(Tokens tokens, Tokens metricsTokens, Tokens readTokens) {
    var access = new AccessToken(tokens, metricsTokens, readTokens);
    if (tokens.getAll().isEmpty()
        ? !readTokens.getAll().isEmpty() || !metricsTokens.getAll().isEmpty()
        : tokens.getAll().stream()
            .anyMatch(value -> access.createGrant(value).findPrincipal() == null)) {
      throw Arguments.createError(
          "A read token cannot publish. Set ROOST_PUBLISH_TOKEN, --token or --token-file to a different value, or state the token's rights in the file.");
    }
  }

  private void stopServer(RestartingWriter server) {
    LOGGER.info("Draining");
    try (server) {
      LOGGER.info(
          server.drainLoads(drainTimeout)
              ? "All loads have ended"
              : "Abandoning the loads that exceeded --drain-timeout");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
