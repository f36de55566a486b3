package io.roost.storage.store;

import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReferenceArray;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Builds signed GET requests for one bucket. Thread-safe.
 *
 * <p>Signature Version 4 does not require {@code Range} or {@code If-None-Match} to be signed, and
 * S3 accepts a signature for 15 minutes, so reads of one object share a signature until the
 * credentials or the known clock skew change.
 */
final class GetSigner {
  private static final long SIGNATURE_TTL_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int CACHE_SIZE = 256;

  private record SignedHead(
      String key, String text, long signNanos, AwsCredentials identity, Duration skew) {}

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final AtomicReferenceArray<SignedHead> cache = new AtomicReferenceArray<>(CACHE_SIZE);
  private final SdkHttpRequest bucketRequest;
  private final Region region;
  private final StoreCredentials credentials;
  private volatile Duration clockSkew = Duration.ZERO;

  /** An object's URL is {@code bucketUrl} followed by its encoded key. */
  GetSigner(URI bucketUrl, Region region, StoreCredentials credentials) {
    this.bucketRequest =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .uri(bucketUrl)
            .putHeader("Host", bucketUrl.getRawAuthority())
            .build();
    this.region = region;
    this.credentials = credentials;
  }

  /** Returns the HTTP/1.1 request with {@code unsignedHeaders}, each of which ends with CRLF. */
  String createRequest(String key, String unsignedHeaders) {
    int index = key.hashCode() & (CACHE_SIZE - 1);
    long now = System.nanoTime();
    AwsCredentials identity = credentials.getCredentials();
    Duration skew = clockSkew;
    SignedHead head = cache.get(index);
    if (head == null
        || !head.key().equals(key)
        || now - head.signNanos() > SIGNATURE_TTL_NANOS
        || !head.identity().equals(identity)
        || !head.skew().equals(skew)) {
      head = new SignedHead(key, signHead(key, identity, skew), now, identity, skew);
      cache.set(index, head);
    }
    return head.text() + unsignedHeaders + "\r\n";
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
          .ifPresent(storeTime -> clockSkew = ClockSkew.getClockSkew(Instant.now(), storeTime));
    }
  }

  private String signHead(String key, AwsCredentials identity, Duration skew) {
    String path = bucketRequest.encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    var request =
        SignRequest.builder(identity)
            .putProperty(HttpSigner.SIGNING_CLOCK, Clock.offset(Clock.systemUTC(), skew.negated()))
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
