package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.CredentialUtils;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Builds ranged GET requests for one bucket, signed with Signature Version 4. Thread-safe.
 *
 * <p>{@code Range} need not be signed, and S3 accepts a signature for 15 minutes. So reads of one
 * object share a signature, and reads of different objects share everything but the path. The SDK's
 * general signer took half the CPU time of a new reader's GETs (journal/cold-start-collapse.md).
 */
final class GetSigner {
  /** Shorter than the minute before expiry at which the SDK replaces temporary credentials. */
  private static final long TEMPLATE_TTL_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int CACHE_SIZE = 256;
  private static final String HMAC_ALGORITHM = "HmacSHA256";
  private static final String EMPTY_PAYLOAD_HASH = computeHash("");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** Signs any path with one timestamp and one set of credentials. */
  interface HeaderTemplate {
    /** Returns the header lines of a GET of the encoded {@code path}. */
    String createHeaders(String path);
  }

  private record CachedTemplate(HeaderTemplate template, long expiryNanos) {}

  private record SignedHead(String key, String text, long expiryNanos) {}

  private final AtomicReferenceArray<SignedHead> cache = new AtomicReferenceArray<>(CACHE_SIZE);
  private final String bucketPath;
  private final String host;
  private final Region region;
  private final AwsCredentialsProvider credentialsProvider;
  private volatile @Nullable CachedTemplate cachedTemplate;

  /** An object's URL is {@code bucketUrl} followed by its encoded key. */
  GetSigner(URI bucketUrl, Region region, AwsCredentialsProvider credentialsProvider) {
    this.bucketPath = bucketUrl.getRawPath();
    this.host =
        SdkHttpUtils.isUsingStandardPort(bucketUrl.getScheme(), bucketUrl.getPort())
            ? bucketUrl.getHost()
            : bucketUrl.getHost() + ":" + bucketUrl.getPort();
    this.region = region;
    this.credentialsProvider = credentialsProvider;
  }

  /** Returns the HTTP/1.1 request for {@code range}, given as {@code FIRST-LAST}. */
  String createRequest(String key, String range) {
    return createRequest(key, range, System.nanoTime());
  }

  String createRequest(String key, String range, long nowNanos) {
    int index = key.hashCode() & (CACHE_SIZE - 1);
    SignedHead head = cache.get(index);
    if (head == null || !head.key().equals(key) || nowNanos - head.expiryNanos() > 0) {
      CachedTemplate current = getTemplate(nowNanos);
      String path = bucketPath + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
      String text = "GET " + path + " HTTP/1.1\r\n" + current.template().createHeaders(path);
      head = new SignedHead(key, text, current.expiryNanos());
      cache.set(index, head);
    }
    return head.text() + "Range: bytes=" + range + "\r\n\r\n";
  }

  private CachedTemplate getTemplate(long nowNanos) {
    CachedTemplate current = cachedTemplate;
    if (current == null || nowNanos - current.expiryNanos() > 0) {
      current = new CachedTemplate(createTemplate(Instant.now()), nowNanos + TEMPLATE_TTL_NANOS);
      cachedTemplate = current;
    }
    return current;
  }

  HeaderTemplate createTemplate(Instant time) {
    AwsCredentials credentials = credentialsProvider.resolveCredentials();
    if (CredentialUtils.isAnonymous(credentials)) {
      return _ -> "Host: " + host + "\r\n";
    }
    String timestamp = TIMESTAMP_FORMAT.format(time);
    String scope =
        timestamp.substring(0, timestamp.indexOf('T')) + "/" + region.id() + "/s3/aws4_request";
    // The canonical request lists the headers by name, in lowercase.
    Map<String, String> headers = new TreeMap<>();
    headers.put("Host", host);
    headers.put("X-Amz-Content-Sha256", EMPTY_PAYLOAD_HASH);
    headers.put("X-Amz-Date", timestamp);
    if (credentials instanceof AwsSessionCredentials session) {
      headers.put("X-Amz-Security-Token", session.sessionToken().strip());
    }
    var headerLines = new StringBuilder();
    var canonicalLines = new StringBuilder();
    headers.forEach((name, value) -> {
      headerLines.append(name).append(": ").append(value).append("\r\n");
      canonicalLines.append(name.toLowerCase(Locale.ROOT)).append(':').append(value).append('\n');
    });
    String headerNames = String.join(";", headers.keySet()).toLowerCase(Locale.ROOT);
    String requestSuffix = "\n\n" + canonicalLines + "\n" + headerNames + "\n" + EMPTY_PAYLOAD_HASH;
    String signedPrefix = "AWS4-HMAC-SHA256\n" + timestamp + "\n" + scope + "\n";
    String headerPrefix =
        headerLines
            + "Authorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature="
                .formatted(credentials.accessKeyId().strip(), scope, headerNames);
    byte[] signingKey = deriveSigningKey(credentials.secretAccessKey().strip(), scope);
    return path -> {
      String stringToSign = signedPrefix + computeHash("GET\n" + path + requestSuffix);
      return headerPrefix
          + HexFormat.of().formatHex(computeHmac(signingKey, stringToSign))
          + "\r\n";
    };
  }

  private static byte[] deriveSigningKey(String secretAccessKey, String scope) {
    byte[] key = ("AWS4" + secretAccessKey).getBytes(UTF_8);
    for (String component : scope.split("/", -1)) {
      key = computeHmac(key, component);
    }
    return key;
  }

  private static String computeHash(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("SHA-256 is unavailable", failure);
    }
  }

  private static byte[] computeHmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(HMAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, HMAC_ALGORITHM));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(HMAC_ALGORITHM + " is unavailable", failure);
    }
  }
}
