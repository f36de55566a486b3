package io.roost.client;

import io.netty.handler.ssl.SslContext;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.Transports;
import io.roost.client.credentials.Tokens;
import io.roost.client.rpc.Router;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link RoostClient}. An invalid value throws {@code invalid_argument}. */
public final class RoostClientBuilder {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  final List<HostPort> seedAddresses;
  private Tokens tokens = Tokens.of(null);
  @Nullable SslContext tlsContext;
  Duration checkTimeout = Duration.ofSeconds(5);
  Duration batchReplyTimeout = Duration.ofMinutes(1);
  Duration scanTimeout = Duration.ofMinutes(5);
  int threadCount = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
  String zone = Member.NO_ZONE;
  boolean routesToOwners = true;
  boolean sendsLastSeenVersions = true;
  AttemptListener attemptListener = (reader, kind) -> {};

  private Duration connectTimeout = Duration.ofSeconds(10);

  RoostClientBuilder(List<String> addresses) {
    if (addresses.isEmpty()) {
      throw Arguments.createError("addresses must name at least one reader");
    }
    seedAddresses =
        addresses.stream()
            .flatMap(list -> Arrays.stream(list.split(",", -1)))
            .map(HostPort::parse)
            .toList();
  }

  /** Sets the readers' token. The default is none, as for null or the empty string. */
  public RoostClientBuilder setToken(@Nullable String token) {
    tokens = Tokens.of(token);
    return this;
  }

  /** Uses the first line of {@code file} as the readers' token, and follows the file's changes. */
  public RoostClientBuilder setTokenFile(Path file) {
    tokens = Tokens.watchFile(file);
    return this;
  }

  Router.Settings createRouterSettings() {
    return new Router.Settings(seedAddresses, routesToOwners, zone);
  }

  ConnectionOptions createConnectionOptions() {
    return new ConnectionOptions(tokens, tlsContext, message -> {});
  }

  /** Enables TLS with the certificates of a PEM file, or with the JDK's trust store for null. */
  public RoostClientBuilder enableTls(@Nullable Path trustedCertificates) {
    tlsContext = Transports.watchClientTlsContext(trustedCertificates);
    return this;
  }

  /** Sets how long {@link #connect} waits. The default is 10 s. */
  public RoostClientBuilder setConnectTimeout(Duration timeout) {
    connectTimeout = validateTimeout("connectTimeout", timeout);
    return this;
  }

  /**
   * Sets the timeout of a check, including its retries. It also limits how long any query waits for
   * unavailable readers or an unavailable store. The default is 5 s, and 60 s for the reply to a
   * batch of over 1,000 ids times operands.
   */
  public RoostClientBuilder setCheckTimeout(Duration timeout) {
    checkTimeout = validateTimeout("checkTimeout", timeout);
    batchReplyTimeout = checkTimeout;
    return this;
  }

  /** Sets the timeout of a count, a split or one result page. The default is 5 minutes. */
  public RoostClientBuilder setScanTimeout(Duration timeout) {
    scanTimeout = validateTimeout("scanTimeout", timeout);
    return this;
  }

  /**
   * Sets the number of I/O threads, which share the readers between them. The default is half the
   * processors, from 1 to 4.
   */
  public RoostClientBuilder setThreadCount(int threadCount) {
    this.threadCount = (int) Arguments.checkRange("threadCount", threadCount, 1, 256);
    return this;
  }

  /**
   * Prefers replicas on readers with this {@code --zone}. The default is none, as for null or the
   * empty string.
   */
  public RoostClientBuilder setZone(@Nullable String zone) {
    this.zone = zone == null ? Member.NO_ZONE : zone;
    return this;
  }

  /** With false, only the given addresses are used, as a load balancer needs. Default: true. */
  public RoostClientBuilder setOwnerRouting(boolean enabled) {
    routesToOwners = enabled;
    return this;
  }

  /**
   * With false, last-seen versions are not sent, so within 2 s of a publish an answer can come from
   * an older version than the one before it. Default: true.
   */
  public RoostClientBuilder setLastSeenVersions(boolean enabled) {
    sendsLastSeenVersions = enabled;
    return this;
  }

  /** Sets an observer of every request of a query. The default is none. */
  public RoostClientBuilder setAttemptListener(AttemptListener listener) {
    attemptListener = listener;
    return this;
  }

  /** Returns a client once a reader has answered, or throws the reason why none did. */
  public RoostClient connect() {
    var client = new RoostClient(this);
    try {
      client.loadAssignment(connectTimeout);
      return client;
    } catch (RuntimeException failure) {
      client.close();
      throw failure;
    }
  }

  static Duration validateTimeout(String parameter, Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw Arguments.createError(
          parameter + " must be positive and at most 1 day, got " + timeout);
    }
    return timeout;
  }
}
