package io.roost.writer.service;

import io.netty.handler.ssl.SslContext;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.storage.gc.CollectorOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link WriterServer}.
 *
 * @param tls the server's identity, or null for plain HTTP
 * @param maxLoadCount the number of concurrent loads, beyond which a request is refused
 * @param readTimeout the longest wait for a request's headers, or for the next bytes of its body
 * @param collectionInterval the pause between garbage collections
 */
public record WriterSettings(
    HostPort listenAddress,
    AccessToken token,
    @Nullable SslContext tls,
    int maxLoadCount,
    Duration readTimeout,
    CollectorOptions collector,
    Duration collectionInterval) {
  public WriterSettings {
    Arguments.checkRange("--max-loads", maxLoadCount, 1, 512);
    Arguments.checkRange(
        "--read-timeout in milliseconds", readTimeout.toMillis(), 1, Integer.MAX_VALUE);
    Arguments.checkRange(
        "--gc-interval in seconds", collectionInterval.toSeconds(), 1, Integer.MAX_VALUE);
  }

  WriterSettings withListenAddress(HostPort address) {
    return new WriterSettings(
        address, token, tls, maxLoadCount, readTimeout, collector, collectionInterval);
  }
}
