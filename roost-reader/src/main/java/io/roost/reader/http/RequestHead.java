package io.roost.reader.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.protocol.Arguments;
import io.roost.reader.net.Connection;
import io.roost.server.AccessToken;
import io.roost.server.HttpResponses;
import org.jspecify.annotations.Nullable;

/**
 * What a request's method, version and headers mean. Requests with equal bytes there may share an
 * instance. It retains neither the URI nor other headers, which may take hundreds of KiB.
 *
 * @param timeoutText the value of {@link #TIMEOUT_HEADER}
 * @param valueLength the total length of the header values that it retains
 */
record RequestHead(
    HttpVersion version,
    AccessToken.Grant grant,
    boolean isKeepAlive,
    boolean isHeadMethod,
    @Nullable String clientStoreId,
    @Nullable String timeoutText,
    int valueLength) {
  static final String TIMEOUT_HEADER = "Roost-Timeout-Ms";

  private static final int MAX_UNCHARGED_LENGTH = 256;

  RequestHead(HttpRequest message, AccessToken token) {
    this(
        message.protocolVersion(),
        token.createBearerGrant(message),
        HttpUtil.isKeepAlive(message),
        message.method().equals(HttpMethod.HEAD),
        HttpResponses.getClientStoreId(message),
        message.headers().get(TIMEOUT_HEADER),
        message.headers().get(HttpHeaderNames.AUTHORIZATION, "").length()
            + requireNonNullElse(HttpResponses.getClientStoreId(message), "").length()
            + message.headers().get(TIMEOUT_HEADER, "").length());
  }

  /** Returns the heap beyond the fixed charge of a connection. */
  int getRetainedBytes() {
    return valueLength > MAX_UNCHARGED_LENGTH ? valueLength : 0;
  }

  /** Returns the time that the client waits, or throws {@code invalid_argument}. */
  long parseTimeoutMillis() {
    return timeoutText == null
        ? Connection.DEFAULT_TIMEOUT.toMillis()
        : Arguments.parseDecimal(TIMEOUT_HEADER, timeoutText, 1, Integer.MAX_VALUE);
  }
}
