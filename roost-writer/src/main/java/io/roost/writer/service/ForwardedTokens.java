package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.roost.client.credentials.Tokens;
import io.roost.server.AccessToken;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Replaces the token of a forwarded request with an HMAC of its receiver's id and address, and
 * restores it there. Whoever can write to the store can name any receiver, but gets a credential
 * that no other address accepts. Thread-safe.
 */
final class ForwardedTokens {
  private static final String SCHEME = "Roost-Forwarded ";
  private static final String ALGORITHM = "HmacSHA256";

  /** The keys are digests, so that the time of a look-up reveals no part of a credential. */
  private record Table(
      List<String> tokens, String address, Map<ByteBuffer, String> tokensByDigest) {}

  private final AccessToken accessToken;
  private final String writerId;
  private volatile Table table = new Table(List.of(), "", Map.of());

  ForwardedTokens(AccessToken accessToken, String writerId) {
    this.accessToken = accessToken;
    this.writerId = writerId;
  }

  /** Returns the {@code Authorization} value for {@code receiver}, or empty without a token. */
  static Optional<String> createCredential(HttpRequest request, WriterEndpoint receiver) {
    return Optional.ofNullable(AccessToken.parseBearer(request))
        .filter(token -> !token.isEmpty())
        .map(token -> computeCredential(token, receiver.writerId(), receiver.address()));
  }

  /** Sets the bearer token if {@code request} has its credential for {@code localAddress}. */
  void restoreToken(HttpRequest request, InetSocketAddress localAddress) {
    String credential = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!credential.startsWith(SCHEME)) {
      return;
    }
    String token =
        loadTable(NetUtil.toSocketAddressString(localAddress))
            .tokensByDigest()
            .get(Tokens.computeDigest(credential));
    if (token != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
  }

  private Table loadTable(String address) {
    List<String> tokens = accessToken.listTokens();
    Table current = table;
    if (!current.tokens().equals(tokens) || !current.address().equals(address)) {
      current =
          new Table(
              tokens,
              address,
              tokens.stream()
                  .collect(
                      Collectors.toMap(
                          token ->
                              Tokens.computeDigest(computeCredential(token, writerId, address)),
                          Function.identity())));
      table = current;
    }
    return current;
  }

  private static String computeCredential(String token, String writerId, String address) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(token.getBytes(UTF_8), ALGORITHM));
      byte[] code = mac.doFinal((writerId + " " + address).getBytes(UTF_8));
      return SCHEME + HexFormat.of().formatHex(code);
    } catch (GeneralSecurityException failure) {
      throw new AssertionError(failure);
    }
  }
}
