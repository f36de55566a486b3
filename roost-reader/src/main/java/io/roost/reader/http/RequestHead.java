package io.roost.reader.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.roost.protocol.Arguments;
import io.roost.server.AccessToken;
import io.roost.server.HttpResponses;
import org.jspecify.annotations.Nullable;

/**
 * What a request's method, version and headers mean. Requests with equal bytes there may share an
 * instance, so the URI of {@code message} may be an earlier request's.
 *
 * @param timeoutText the value of {@link #TIMEOUT_HEADER}
 */
record RequestHead(
    HttpRequest message,
    AccessToken.Grant grant,
    boolean isKeepAlive,
    boolean isHeadMethod,
    @Nullable String clientStoreId,
    @Nullable String timeoutText) {
  static final String TIMEOUT_HEADER = "Roost-Timeout-Ms";

  /** The default read timeout of nginx and of AWS's load balancers. */
  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;

  RequestHead(HttpRequest message, AccessToken token) {
    this(
        message,
        token.createBearerGrant(message),
        HttpUtil.isKeepAlive(message),
        message.method().equals(HttpMethod.HEAD),
        HttpResponses.getClientStoreId(message),
        message.headers().get(TIMEOUT_HEADER));
  }

  /** Returns the time that the client waits, or throws {@code invalid_argument}. */
  long parseTimeoutMillis() {
    return timeoutText == null
        ? DEFAULT_TIMEOUT_MILLIS
        : Arguments.parseDecimal(TIMEOUT_HEADER, timeoutText, 1, Integer.MAX_VALUE);
  }
}
