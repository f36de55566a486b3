package io.roost.cli.service;

import io.netty.handler.ssl.SslContext;
import io.roost.cli.options.ClientOptions;
import io.roost.cli.options.Sizes;
import io.roost.cli.options.StoreOptions;
import io.roost.cli.options.TokenSources;
import io.roost.cli.warmup.WarmUpSchedule;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.Transports;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.query.memory.JvmLimits;
import io.roost.query.memory.MemoryPlan;
import io.roost.query.system.CompilerPriority;
import io.roost.reader.ReaderServer;
import io.roost.reader.ReaderSettings;
import io.roost.storage.store.RateLimitedLogger;
import io.roost.storage.store.StoreLocation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Serve queries over HTTP, RESP and the native protocol on one port.")
final class ReaderCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderCommand.class);

  private static final int MAX_WARM_UP_SECONDS = 60;

  @Mixin private final StoreOptions store = new StoreOptions();
  @Mixin private final DiskOptions disk = new DiskOptions();
  @Mixin private final ServerTlsOptions tls = new ServerTlsOptions();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address to bind. Beyond loopback it needs a token. Default: ${DEFAULT-VALUE}.")
  private HostPort listenAddress = new HostPort("127.0.0.1", ClientOptions.DEFAULT_READER_PORT);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "The address that peers and clients connect to. Default: --listen, with this host's address in place of a wildcard.")
  private @Nullable HostPort advertisedAddress;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description = "A unique identity that survives restarts. Default: the advertised address.")
  private @Nullable String memberId;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The availability zone. Copies of hot data lie in different zones. Default: ROOST_ZONE.")
  private String zone = System.getenv().getOrDefault("ROOST_ZONE", Member.NO_ZONE);

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description =
          "The limit on the process's resident memory, such as 512MiB or 4GiB. Default: ROOST_MEMORY_LIMIT, or 1GiB.")
  private String memoryLimit = System.getenv().getOrDefault("ROOST_MEMORY_LIMIT", "1GiB");

  @Option(
      names = "--cache-limit",
      paramLabel = "SIZE",
      description = "Use a smaller cache than the memory limit allows.")
  private @Nullable String cacheLimit;

  @Option(
      names = "--event-loops",
      paramLabel = "COUNT",
      description = "Network threads. Default: ${DEFAULT-VALUE}.")
  private int eventLoopCount = Math.min(2, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "${env:ROOST_WARM_UP:-5}",
      description =
          "The time limit for compiling the request paths before the reader is ready, or 0 to skip that. Default: ROOST_WARM_UP, or 5.")
  private int warmUpSeconds;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "The token that clients and peers must send. Default: ROOST_TOKEN, which other users cannot see.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Accepted tokens, one a line. Peers get the first. Changes are reloaded. Default: ROOST_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:ROOST_TLS_CA}",
      description =
          "PEM certificates that verify peers. Default: ROOST_TLS_CA, or the JDK's authorities.")
  private @Nullable Path trustedCertificates;

  @Override
  public Integer call() throws InterruptedException {
    ReaderSettings settings = createSettings();
    var diskSettings = disk.createSettings(settings.memory());
    StoreLocation location = store.getLocation();
    Arguments.checkRange("--warm-up", warmUpSeconds, 0, MAX_WARM_UP_SECONDS);
    CompilerPriority.lowerOptimizingCompiler();
    var warmUp = new WarmUpSchedule(Duration.ofSeconds(warmUpSeconds));
    warmUp.runBeforeReader();
    var server =
        new ReaderServer(settings, diskSettings, location::openForPolling, warmUp.getEnd());
    server.enforceMemoryLimit();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> drainServer(server), "roost-drain"));
    LOGGER.info(
        "Serving {} on {} with {} MiB of cache in {} MiB",
        location,
        server.getAddress(),
        settings.memory().cacheBytes() >> 20,
        settings.memory().limitBytes() >> 20);
    warmUp.runBesideReader(server);
    Thread.currentThread().join();
    return 0;
  }

  JvmLimits planJvmLimits() {
    long limitBytes = Sizes.parseSize("--memory-limit", memoryLimit);
    if (limitBytes < MemoryPlan.MIN_LIMIT_BYTES) {
      throw Arguments.createError(
          "--memory-limit must be at least %dMiB, got %s"
              .formatted(MemoryPlan.MIN_LIMIT_BYTES >> 20, memoryLimit));
    }
    return JvmLimits.create(limitBytes, store.usesTls(), tls.isEnabled());
  }

  private ReaderSettings createSettings() {
    var memory =
        MemoryPlan.create(
            planJvmLimits().withActualValues(),
            cacheLimit == null ? Long.MAX_VALUE : Sizes.parseSize("--cache-limit", cacheLimit));
    Arguments.checkRange("--event-loops", eventLoopCount, 1, memory.getMaxEventLoopCount());
    if (memberId != null && !memberId.matches("[\\w.:-]{1,128}")) {
      throw Arguments.createError(
          "--id must match [A-Za-z0-9_.:-]{1,128}, got " + Arguments.quoteValue(memberId));
    }
    SslContext identity = tls.loadContext();
    if (identity == null && trustedCertificates != null) {
      throw Arguments.createError("--tls-ca needs --tls-certificate and --tls-key");
    }
    var peerOptions =
        new ConnectionOptions(
            TokenSources.loadServerTokens(token, tokenFile, "ROOST_TOKEN"),
            identity == null ? null : Transports.watchClientTlsContext(trustedCertificates),
            new RateLimitedLogger(ReaderCommand.class, Level.WARN)::logMessage);
    return new ReaderSettings(
        listenAddress,
        advertisedAddress,
        memberId,
        zone,
        memory,
        eventLoopCount,
        peerOptions,
        identity);
  }

  private static void drainServer(ReaderServer server) {
    LOGGER.info("Draining");
    try (server) {
      server.drain();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    LOGGER.info("Stopped");
  }
}
