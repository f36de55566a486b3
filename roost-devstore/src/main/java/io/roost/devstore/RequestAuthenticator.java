package io.roost.devstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.server.AccessToken;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Requires the token, if one is set: as a bearer token, or as the secret key of an AWS Signature
 * Version 4 with any access key id. As on S3, its date must be within 15 minutes of the store's
 * clock.
 */
final class RequestAuthenticator {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          ALGORITHM
              + " Credential=[^/]*/([^,]+), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final DateTimeFormatter SIGNATURE_DATE =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final @Nullable String token;
  private final AccessToken bearerToken;

  RequestAuthenticator(@Nullable String token) {
    this.token = token;
    this.bearerToken = new AccessToken(token);
  }

  void authenticate(HttpRequest request, long storeTimeMillis) {
    if (token == null) {
      return;
    }
    Matcher authorization = AUTHORIZATION.matcher(request.headers().get("Authorization", ""));
    if (!authorization.matches()) {
      var _ = bearerToken.authenticate(request);
      return;
    }
    String scope = authorization.group(1);
    byte[] signingKey = ("AWS4" + token).getBytes(UTF_8);
    for (String component : scope.split("/", 4)) {
      signingKey = Digests.computeHmac(signingKey, component);
    }
    String requestHash =
        Digests.computeHexDigest("SHA-256", canonicalizeRequest(request, authorization.group(2)));
    String date = request.headers().get("x-amz-date", "");
    byte[] expected =
        Digests.computeHmac(signingKey, String.join("\n", ALGORITHM, date, scope, requestHash));
    if (!MessageDigest.isEqual(expected, HexFormat.of().parseHex(authorization.group(3)))) {
      throw new S3Exception(
          403, "SignatureDoesNotMatch", "The secret access key must be the store's token.");
    }
    Instant storeTime = Instant.ofEpochMilli(storeTimeMillis);
    // Dates in this format sort chronologically.
    if (date.compareTo(SIGNATURE_DATE.format(storeTime.minus(MAX_CLOCK_SKEW))) < 0
        || date.compareTo(SIGNATURE_DATE.format(storeTime.plus(MAX_CLOCK_SKEW))) > 0) {
      throw new S3Exception(
          403,
          "RequestTimeTooSkewed",
          "x-amz-date is more than 15 minutes from " + storeTime + ".");
    }
  }

  private static String canonicalizeRequest(HttpRequest request, String signedHeaders) {
    QueryStringDecoder target = new QueryStringDecoder(request.uri());
    StringJoiner query = new StringJoiner("&");
    new TreeMap<>(target.parameters())
        .forEach((name, values) ->
            query.add(encodeComponent(name) + "=" + encodeComponent(values.getFirst())));
    StringBuilder headers = new StringBuilder();
    for (String name : signedHeaders.split(";", -1)) {
      String value = String.join(",", request.headers().getAll(name));
      headers.append(name).append(':').append(value).append('\n');
    }
    String bodyHash = request.headers().get("x-amz-content-sha256", "");
    return String.join(
        "\n",
        request.method().name(),
        target.rawPath(),
        query.toString(),
        headers,
        signedHeaders,
        bodyHash);
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }
}
