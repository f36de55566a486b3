package io.roost.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Principal;
import io.roost.protocol.RoostException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HexFormat;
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
   * @param metricsTokens these authorize only {@code /metrics}, unless {@code tokens} states their
   *     rights
   * @param readTokens these never publish, unless {@code tokens} states their rights
   */
  public AccessToken(Tokens tokens, Tokens metricsTokens, Tokens readTokens) {
    this.tokens = tokens;
    this.metricsTokens = metricsTokens;
    this.readTokens = readTokens;
  }

  /** Returns the same instance until the token file is reloaded. */
  public List<String> listTokens() {
    return tokens.getAll();
  }

  private boolean isRequired() {
    return !listTokens().isEmpty();
  }

  /** Returns the access of a caller that presented a token, which may be wrong. */
  public Grant createGrant(@Nullable String presented) {
    // A connection keeps the digest, so that its size does not depend on the token's length.
    return new Grant(presented == null || !isRequired() ? null : Tokens.computeDigest(presented));
  }

  /** As above, for the bearer credential of {@code request}. */
  public Grant createBearerGrant(HttpRequest request) {
    return createGrant(parseBearer(request));
  }

  /**
   * Returns 16 bits of the digest of the bearer credential of {@code request}, or the empty string.
   * They tell a few tokens apart, but are too few to confirm a guess of one.
   */
  public static String computeShortHash(HttpRequest request) {
    String presented = parseBearer(request);
    return presented == null
        ? ""
        : HexFormat.of().toHexDigits(Tokens.computeDigest(presented).getShort(0));
  }

  /** Returns the bearer credential of {@code request}, if any. */
  public static @Nullable String parseBearer(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean isBearer = header.regionMatches(true, 0, BEARER, 0, BEARER.length());
    return isBearer ? header.substring(BEARER.length()).strip() : null;
  }

  /** Returns the caller of {@code request}, or throws {@code unauthenticated}. */
  public Principal authenticate(HttpRequest request) {
    Grant grant = createBearerGrant(request);
    Principal scraper =
        grant.digest != null && request.uri().equals("/metrics")
            ? metricsTokens.findPrincipal(grant.digest)
            : null;
    return scraper == null ? grant.requirePrincipal() : scraper;
  }

  private @Nullable Principal lookUpPrincipal(@Nullable ByteBuffer digest) {
    if (digest == null) {
      return isRequired() ? null : Principal.UNRESTRICTED;
    }
    Principal principal = tokens.findPrincipal(digest);
    boolean isExcluded =
        Principal.UNRESTRICTED.equals(principal)
            && (metricsTokens.findPrincipal(digest) != null
                || readTokens.findPrincipal(digest) != null);
    return isExcluded ? null : principal;
  }

  /** The access of one connection, which follows the token file. Not thread-safe. */
  public final class Grant {
    private final @Nullable ByteBuffer digest;
    private @Nullable List<String> checkedTokens;
    private @Nullable Principal principal;

    private Grant(@Nullable ByteBuffer digest) {
      this.digest = digest;
    }

    /** Returns null if the token is wrong or removed. Costs one comparison between reloads. */
    @SuppressWarnings("ReferenceEquality") // Each reload creates a new list.
    public @Nullable Principal findPrincipal() {
      List<String> currentTokens = tokens.getAll();
      if (currentTokens != checkedTokens) {
        checkedTokens = currentTokens;
        principal = lookUpPrincipal(digest);
      }
      return principal;
    }

    /** As {@link #findPrincipal} for an HTTP request, but throws {@code unauthenticated}. */
    public Principal requirePrincipal() {
      Principal current = findPrincipal();
      if (current == null) {
        throw new RoostException(
            ErrorCode.UNAUTHENTICATED,
            digest == null
                ? "The request needs the header 'Authorization: Bearer TOKEN'"
                : "The bearer token is wrong");
      }
      return current;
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
