package io.roost.reader;

import io.netty.handler.ssl.SslContext;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.net.Listener;
import io.roost.server.AccessToken;
import io.roost.server.DescriptorLimit;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link ReaderServer}.
 *
 * @param advertisedAddress where peers and clients connect, or null for the bound address
 * @param memberId the identity that decides the reader's partitions, or null for its address
 * @param zone the availability zone, or {@link Member#NO_ZONE}
 * @param peerOptions the token, which this reader also requires, and the TLS trust for its peers
 * @param tlsContext the reader's TLS identity, or null for plain TCP
 */
public record ReaderSettings(
    HostPort listenAddress,
    @Nullable HostPort advertisedAddress,
    @Nullable String memberId,
    String zone,
    MemoryPlan memory,
    int eventLoopCount,
    ConnectionOptions peerOptions,
    @Nullable SslContext tlsContext) {
  private static final int CONNECTION_HEAP_BYTES = 1200;
  private static final int TLS_CONNECTION_HEAP_BYTES = 12_000;

  /** For jars, files, connections to the store and to peers, and connections that are refused. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 2048;

  public ReaderSettings {
    Tokens tokens = peerOptions.tokens().selectPeerToken();
    tokens.addValidator(ReaderSettings::checkPeerToken);
    peerOptions =
        new ConnectionOptions(tokens, peerOptions.tlsContext(), peerOptions.warningListener());
  }

  private static void checkPeerToken(Tokens tokens) {
    if (tokens.selectPeerToken().getFirst().isEmpty() && !tokens.getAll().isEmpty()) {
      throw Arguments.createError(
          "The token file needs a token for messages between readers. Add the line 'TOKEN name=readers read=* admin=*'");
    }
  }

  AccessToken createToken() {
    return new AccessToken(peerOptions.tokens());
  }

  /**
   * Resolves the address to bind, or throws {@code invalid_argument} if it is unsafe or unusable.
   */
  public InetSocketAddress resolveListenAddress() {
    InetSocketAddress address = listenAddress.toSocketAddress();
    createToken().validateListenAddress(address);
    return address;
  }

  Member createMember(int boundPort) {
    HostPort address =
        advertisedAddress != null
            ? advertisedAddress
            : new HostPort(selectAdvertisedHost(), boundPort);
    return new Member(
        memberId != null ? memberId : address.toString(), address, Member.ANY_INCARNATION, zone);
  }

  private String selectAdvertisedHost() {
    if (!resolveListenAddress().getAddress().isAnyLocalAddress()) {
      return listenAddress.host();
    }
    try {
      InetAddress local = InetAddress.getLocalHost();
      // Debian maps the host name to a loopback address, but peers resolve it to the real one.
      return local.isLoopbackAddress() ? local.getHostName() : local.getHostAddress();
    } catch (UnknownHostException failure) {
      throw Arguments.createError(
          "--listen %s needs --advertise HOST:PORT, because this host's name has no address: %s"
              .formatted(listenAddress, failure.getMessage()));
    }
  }

  /** Returns the heap of an idle connection. */
  int getBytesPerConnection() {
    return tlsContext == null ? CONNECTION_HEAP_BYTES : TLS_CONNECTION_HEAP_BYTES;
  }

  /** Connections may retain half of the network memory. Peers and the allocator need the rest. */
  Listener.Settings getListenerSettings() {
    return new Listener.Settings(
        DescriptorLimit.readProcessLimit()
            .limitConnectionCount(
                (int) (memory.getConnectionHeapBytes() / getBytesPerConnection()),
                RESERVED_DESCRIPTOR_COUNT),
        memory.networkBytes() / 2 / eventLoopCount,
        tlsContext);
  }
}
