package io.roost.cli.options;

import static java.util.Objects.requireNonNull;

import io.roost.client.RoostClient;
import io.roost.client.RoostClientBuilder;
import io.roost.protocol.HostPort;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of the commands that query readers. */
public final class ClientOptions {
  public static final int DEFAULT_READER_PORT = 7400;

  @Option(
      names = "--reader",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:ROOST_READER}",
      description =
          "Readers to query. Default: ROOST_READER, the readers of `roost dev`, or 127.0.0.1:"
              + DEFAULT_READER_PORT
              + ".")
  private @Nullable List<HostPort> readers;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "The readers' token. Default: ROOST_TOKEN, which other users cannot see.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file whose first line is the token. Default: ROOST_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--tls",
      description = "Connect with TLS and trust the JDK's certificate authorities.")
  private boolean isTlsRequested;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:ROOST_TLS_CA}",
      description = "Connect with TLS and trust these PEM certificates. Default: ROOST_TLS_CA.")
  public @Nullable Path trustedCertificates;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "Discover the fleet and prefer its readers in this zone. By default, only the given readers are used.")
  private @Nullable String zone;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  public List<HostPort> getReaders() {
    if (readers != null && !readers.isEmpty()) {
      return readers;
    }
    return DevCluster.findDefault(requireNonNull(command), "--reader")
        .map(DevCluster::readers)
        .orElse(List.of(new HostPort("127.0.0.1", DEFAULT_READER_PORT)));
  }

  /** Returns the token, which is empty if there is none. */
  public String getToken() {
    return TokenSources.loadTokens(token, tokenFile, "ROOST_TOKEN").getFirst();
  }

  public boolean usesTls() {
    return isTlsRequested || trustedCertificates != null;
  }

  /** Without a zone, uses only the given readers: a second connection would delay one query. */
  public RoostClient connect() {
    RoostClientBuilder builder =
        RoostClient.builder(getReaders().stream().map(HostPort::toString).toList());
    if (usesTls()) {
      builder.enableTls(trustedCertificates);
    }
    return builder.setToken(getToken()).setZone(zone).setOwnerRouting(zone != null).connect();
  }
}
