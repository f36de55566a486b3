package io.roost.faults.load;

import io.roost.client.RoostClient;
import io.roost.client.RoostClientBuilder;
import io.roost.devstore.cluster.ManagedProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/**
 * The cluster's tokens, and clients that use them. A service whose URI is {@code https} is verified
 * with this JVM's default trust store.
 */
public final class ClusterAccess {
  public static final String READ_TOKEN = UUID.randomUUID().toString();
  public static final String PUBLISH_TOKEN = UUID.randomUUID().toString();

  private ClusterAccess() {}

  /** Two zones leave readers that are no replica of a hot segment, so checks are forwarded. */
  public static String getZone(int readerIndex) {
    return "zone-" + readerIndex % 2;
  }

  public static Socket openSocket(URI service) throws IOException {
    SocketFactory factory =
        usesTls(service) ? SSLSocketFactory.getDefault() : SocketFactory.getDefault();
    return factory.createSocket(InetAddress.ofLiteral(service.getHost()), service.getPort());
  }

  public static RoostClientBuilder configureClient(List<ManagedProcess> readers) {
    return configureClientOfUris(readers.stream().map(ManagedProcess::getUri).toList());
  }

  static RoostClientBuilder configureClientOfUris(List<URI> readers) {
    RoostClientBuilder builder =
        RoostClient.builder(readers.stream().map(URI::getAuthority).toList())
            .setThreadCount(1)
            .setToken(READ_TOKEN);
    return usesTls(readers.getFirst()) ? builder.enableTls(null) : builder;
  }

  private static boolean usesTls(URI service) {
    return service.getScheme().equals("https");
  }
}
