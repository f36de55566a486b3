package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Builds GET requests for one bucket, with AWS Signature Version 4. Thread-safe.
 *
 * <p>The requests of one second differ only in their path, because {@code Range} and {@code
 * If-None-Match} need not be signed. So a request costs one digest and one HMAC. The SDK's signer
 * was the largest cost of reading a small object (journal/decisions/small-objects.md).
 */
final class GetSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String EMPTY_BODY_HASH =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final String host;
  private final String bucketPath;
  private final Region region;
  private final StoreCredentials credentials;
  private final InstantSource clock;
  private volatile Duration clockSkew = Duration.ZERO;
  private volatile @Nullable Template lastTemplate;

  /** An object's URL is {@code bucketUrl} followed by its encoded key. */
  GetSigner(URI bucketUrl, Region region, StoreCredentials credentials, InstantSource clock) {
    host = bucketUrl.getRawAuthority();
    bucketPath = bucketUrl.getRawPath();
    this.region = region;
    this.credentials = credentials;
    this.clock = clock;
  }

  /** Returns the HTTP/1.1 request with {@code unsignedHeaders}, each of which ends with CRLF. */
  String createRequest(String key, String unsignedHeaders) {
    String path = bucketPath + encodeKey(key);
    AwsCredentials identity = credentials.getCredentials();
    if (identity.accessKeyId() == null) {
      return "GET " + path + " HTTP/1.1\r\nHost: " + host + "\r\n" + unsignedHeaders + "\r\n";
    }
    long epochSecond = Math.floorDiv(clock.millis() - clockSkew.toMillis(), 1000);
    try {
      Template template = lastTemplate;
      if (template == null
          || template.epochSecond != epochSecond
          || !template.identity.equals(identity)) {
        template = new Template(identity, epochSecond);
        lastTemplate = template;
      }
      String signature = template.computeSignature(path);
      return "GET " + path + template.headerText + signature + "\r\n" + unsignedHeaders + "\r\n";
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("this JVM lacks SHA-256 or HmacSHA256", failure);
    }
  }

  /** Returns how far this process's clock is ahead of the store's. */
  Duration getClockSkew() {
    return clockSkew;
  }

  /** Corrects later signatures if {@code error} refused a signature's date or credentials. */
  void recordFailure(AwsServiceException error) {
    credentials.recordFailure(error);
    if (error.isClockSkewException()) {
      ClockSkew.getServerTime(error.awsErrorDetails().sdkHttpResponse())
          .ifPresent(storeTime -> clockSkew = ClockSkew.getClockSkew(clock.instant(), storeTime));
    }
  }

  private static String encodeKey(String key) {
    for (int i = 0; i < key.length(); i++) {
      char character = key.charAt(i);
      if (character > 'z'
          || !(Character.isLetterOrDigit(character) || "/-_.".indexOf(character) >= 0)) {
        return SdkHttpUtils.urlEncodeIgnoreSlashes(key);
      }
    }
    return key;
  }

  /** The parts of a request and of its signature that depend on neither its path nor its range. */
  private final class Template {
    final AwsCredentials identity;
    final long epochSecond;

    /** The request from after its path to before its signature. */
    final String headerText;

    private final byte[] canonicalRequestSuffix;
    private final byte[] signedTextPrefix;
    private final MessageDigest digest = MessageDigest.getInstance("SHA-256");
    private final Mac mac = Mac.getInstance("HmacSHA256");

    Template(AwsCredentials identity, long epochSecond) throws GeneralSecurityException {
      this.identity = identity;
      this.epochSecond = epochSecond;
      String timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(epochSecond));
      String[] scopeParts = {timestamp.substring(0, 8), region.id(), "s3", "aws4_request"};
      String scope = String.join("/", scopeParts);
      String token =
          identity instanceof AwsSessionCredentialsIdentity session
              ? session.sessionToken().trim()
              : null;
      String names =
          "host;x-amz-content-sha256;x-amz-date" + (token == null ? "" : ";x-amz-security-token");
      String headers =
          ("host:" + host + "\n")
              + ("x-amz-content-sha256:" + EMPTY_BODY_HASH + "\n")
              + ("x-amz-date:" + timestamp + "\n")
              + (token == null ? "" : "x-amz-security-token:" + token + "\n");
      canonicalRequestSuffix =
          ("\n\n" + headers + "\n" + names + "\n" + EMPTY_BODY_HASH).getBytes(UTF_8);
      signedTextPrefix = (ALGORITHM + "\n" + timestamp + "\n" + scope + "\n").getBytes(UTF_8);
      headerText =
          (" HTTP/1.1\r\nHost: " + host + "\r\n")
              + ("x-amz-content-sha256: " + EMPTY_BODY_HASH + "\r\n")
              + ("X-Amz-Date: " + timestamp + "\r\n")
              + (token == null ? "" : "X-Amz-Security-Token: " + token + "\r\n")
              + ("Authorization: " + ALGORITHM + " Credential=" + identity.accessKeyId().trim())
              + ("/" + scope + ", SignedHeaders=" + names + ", Signature=");
      byte[] secret = ("AWS4" + identity.secretAccessKey().trim()).getBytes(UTF_8);
      mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
      for (String part : scopeParts) {
        mac.init(new SecretKeySpec(mac.doFinal(part.getBytes(UTF_8)), mac.getAlgorithm()));
      }
    }

    synchronized String computeSignature(String path) {
      digest.update(("GET\n" + path).getBytes(UTF_8));
      String requestHash = HexFormat.of().formatHex(digest.digest(canonicalRequestSuffix));
      mac.update(signedTextPrefix);
      return HexFormat.of().formatHex(mac.doFinal(requestHash.getBytes(UTF_8)));
    }
  }
}
