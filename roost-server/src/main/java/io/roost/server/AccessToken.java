package io.roost.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks requests against the tokens that a service requires, if any. Thread-safe. */
public final class AccessToken {
  private static final String BEARER = "Bearer ";

  private final Tokens tokens;
  private final Tokens metricsTokens;
  private final Tokens readTokens;

  /** Requires one fixed token. A null {@code secret} accepts every request. */
  public AccessToken(@Nullable String secret) {
    this(Tokens.of(secret));
    if (secret != null && !isRequired()) {
      throw Arguments.createError("The token must not be empty");
    }
  }

  /** Requires one of {@code tokens}, unless there is none. */
  public AccessToken(Tokens tokens) {
    this(tokens, Tokens.of(null), Tokens.of(null));
  }

  /**
   * As above, for a writer.
   *
   * @param metricsTokens these authorize only {@code /metrics}, even if {@code tokens} has them too
   * @param readTokens these never publish, even if {@code tokens} has them too
   */
  public AccessToken(Tokens tokens, Tokens metricsTokens, Tokens readTokens) {
    this.tokens = tokens;
    this.metricsTokens = metricsTokens;
    this.readTokens = readTokens;
  }

  private boolean isRequired() {
    return !tokens.getAll().isEmpty();
  }

  public boolean accepts(@Nullable String presented) {
    return !isRequired()
        || (containsToken(tokens, presented)
            && !containsToken(metricsTokens, presented)
            && !containsToken(readTokens, presented));
  }

  /** Compares in a time that does not depend on the content of the tokens. */
  private static boolean containsToken(Tokens candidates, @Nullable String presented) {
    boolean isFound = false;
    for (String token : candidates.getAll()) {
      isFound |=
          presented != null
              && MessageDigest.isEqual(presented.getBytes(UTF_8), token.getBytes(UTF_8));
    }
    return isFound;
  }

  /** Returns the grant for a connection that presented a token, or null if it is not accepted. */
  public @Nullable Grant createGrant(@Nullable String presented) {
    // Connections share the configured string, so that their size does not depend on its length.
    return accepts(presented)
        ? new Grant(
            tokens.getAll().stream()
                .filter(token -> token.equals(presented))
                .findAny()
                .orElse(null))
        : null;
  }

  /** The access of one connection, which ends when its token is removed. Not thread-safe. */
  public final class Grant {
    private final @Nullable String token;
    private @Nullable List<String> checkedTokens;

    private Grant(@Nullable String token) {
      this.token = token;
    }

    /** Compares no text unless the tokens have changed. */
    @SuppressWarnings("ReferenceEquality") // Each reload creates a new list.
    public boolean isValid() {
      List<String> currentTokens = tokens.getAll();
      if (currentTokens != checkedTokens && accepts(token)) {
        checkedTokens = currentTokens;
      }
      return currentTokens == checkedTokens;
    }
  }

  /** Throws {@code unauthenticated} unless the request has a token as a bearer credential. */
  public void authenticate(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean isBearer = header.regionMatches(true, 0, BEARER, 0, BEARER.length());
    String presented = isBearer ? header.substring(BEARER.length()).strip() : null;
    if (!accepts(presented)
        && !(request.uri().equals("/metrics") && containsToken(metricsTokens, presented))) {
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
    if (!isRequired() && !address.getAddress().isLoopbackAddress()) {
      throw Arguments.createError(
          "The --listen host '%s' is not a loopback address, so a token is required (--token)"
              .formatted(address.getHostString()));
    }
  }
}
