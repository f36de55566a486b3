package io.roost.storage.store;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Builds signed ranged GET requests for one bucket. Thread-safe.
 *
 * <p>Signature Version 4 does not require {@code Range} to be signed, and S3 accepts a signature
 * for 15 minutes, so reads of one object share a signature.
 */
final class GetSigner {
  /** Shorter than the minute before expiry at which the SDK replaces temporary credentials. */
  private static final long SIGNATURE_TTL_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int CACHE_SIZE = 256;

  private record SignedHead(String key, String text, long signNanos) {}

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final AtomicReferenceArray<SignedHead> cache = new AtomicReferenceArray<>(CACHE_SIZE);
  private final SdkHttpRequest bucketRequest;
  private final Region region;
  private final AwsCredentialsProvider credentials;

  /** An object's URL is {@code bucketUrl} followed by its encoded key. */
  GetSigner(URI bucketUrl, Region region, AwsCredentialsProvider credentials) {
    this.bucketRequest =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .uri(bucketUrl)
            .putHeader("Host", bucketUrl.getRawAuthority())
            .build();
    this.region = region;
    this.credentials = credentials;
  }

  /** Returns the HTTP/1.1 request for {@code range}, given as {@code FIRST-LAST}. */
  String createRequest(String key, String range) {
    int index = key.hashCode() & (CACHE_SIZE - 1);
    long now = System.nanoTime();
    SignedHead head = cache.get(index);
    if (head == null || !head.key().equals(key) || now - head.signNanos() > SIGNATURE_TTL_NANOS) {
      head = new SignedHead(key, signHead(key), now);
      cache.set(index, head);
    }
    return head.text() + "Range: bytes=" + range + "\r\n\r\n";
  }

  private String signHead(String key) {
    String path = bucketRequest.encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    var request =
        SignRequest.builder(credentials.resolveCredentials())
            .request(bucketRequest.toBuilder().encodedPath(path).build())
            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
            .putProperty(AwsV4HttpSigner.REGION_NAME, region.id())
            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
            .build();
    var head = new StringBuilder(1024).append("GET ").append(path).append(" HTTP/1.1\r\n");
    signer
        .sign(request)
        .request()
        .forEachHeader((name, values) ->
            head.append(name).append(": ").append(values.getFirst()).append("\r\n"));
    return head.toString();
  }
}
