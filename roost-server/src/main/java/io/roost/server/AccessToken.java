package io.roost.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The shared secret that a service requires, if any. It never appears in a message. */
public final class AccessToken {
  private static final String BEARER = "Bearer ";
  private static final int MAX_LENGTH = 1024;

  private final byte @Nullable [] secret;

  /** Creates a token. A null {@code secret} accepts every request. */
  public AccessToken(@Nullable String secret) {
    if (secret != null && !secret.matches("[!-~]{1," + MAX_LENGTH + "}")) {
      throw Arguments.createError(
          "The token must be 1 to " + MAX_LENGTH + " printable ASCII characters without spaces");
    }
    this.secret = secret == null ? null : secret.getBytes(UTF_8);
  }

  public boolean isRequired() {
    return secret != null;
  }

  /** Compares in a time that does not depend on the secret. */
  public boolean accepts(@Nullable String presented) {
    return secret == null
        || (presented != null && MessageDigest.isEqual(presented.getBytes(UTF_8), secret));
  }

  /** Throws {@code unauthenticated} unless the request has the token as a bearer credential. */
  public void authenticate(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean isBearer = header.regionMatches(true, 0, BEARER, 0, BEARER.length());
    if (!accepts(isBearer ? header.substring(BEARER.length()).strip() : null)) {
      throw new RoostException(
          ErrorCode.UNAUTHENTICATED,
          isBearer
              ? "The bearer token is wrong"
              : "The request needs the header 'Authorization: Bearer TOKEN'");
    }
  }

  /** Throws {@code invalid_argument} if {@code address} is beyond loopback and no token is set. */
  public void validateListenAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw Arguments.createError(
          "The --listen host '" + address.getHostString() + "' cannot be resolved");
    }
    if (secret == null && !address.getAddress().isLoopbackAddress()) {
      throw Arguments.createError(
          "The --listen host '%s' is not a loopback address, so a token is required (--token)"
              .formatted(address.getHostString()));
    }
  }
}
