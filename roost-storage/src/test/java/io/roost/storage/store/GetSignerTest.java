package io.roost.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Utilities;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

class GetSignerTest {
  private static final URI BUCKET_URL = URI.create("http://127.0.0.1:9000/bucket/");

  @ParameterizedTest
  @CsvSource({
    "audiences, eu-west-1, audiences.s3.eu-west-1.amazonaws.com, /",
    "dotted.name, eu-west-1, s3.eu-west-1.amazonaws.com, /dotted.name/",
    "audiences, cn-north-1, audiences.s3.cn-north-1.amazonaws.com.cn, /"
  })
  void addressesAndSignsAmazonRequest(String bucket, String regionId, String host, String path) {
    Region region = Region.of(regionId);
    URI bucketUrl =
        S3Clients.resolveBucketUrl(S3Utilities.builder().region(region).build(), bucket);
    var signer =
        new GetSigner(
            bucketUrl, region, () -> AwsSessionCredentials.create("id", "secret", "token"));

    assertThat(bucketUrl).hasScheme("https");
    assertThat(signer.createRequest("data/a b\r\n", "0-3"))
        .startsWith("GET " + path + "data/a%20b%0D%0A HTTP/1.1\r\n")
        .contains(
            "Host: " + host + "\r\n",
            "X-Amz-Security-Token: token\r\n",
            regionId + "/s3/aws4_request")
        .endsWith("\r\nRange: bytes=0-3\r\n\r\n");
  }

  @ParameterizedTest
  @CsvSource({
    "https://audiences.s3.eu-west-1.amazonaws.com/, data/3f/vip/1-0-ab, secret, token/+=",
    "https://store.example:443/bucket/, data/a b+c%/é~*, ' secret ', ' token '",
    "http://127.0.0.1:9000/bucket/, a//b/../c, secret, ",
    "http://[::1]:80/bucket/, data, é/+, "
  })
  void signsAsTheSdkDoes(URI bucketUrl, String key, String secret, @Nullable String token) {
    Instant time = Instant.parse("2025-12-29T23:04:05Z");
    AwsCredentials credentials =
        token == null
            ? AwsBasicCredentials.create("id", secret)
            : AwsSessionCredentials.create("id", secret, token);
    String path = bucketUrl.getRawPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    var request = SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(bucketUrl);
    List<String> expectedLines = new ArrayList<>();
    AwsV4HttpSigner.create()
        .sign(
            SignRequest.builder(credentials)
                .request(request.encodedPath(path).build())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC))
                .build())
        .request()
        .forEachHeader((name, values) -> expectedLines.add(name + ": " + values.getFirst()));

    var signer = new GetSigner(bucketUrl, Region.EU_WEST_1, () -> credentials);

    assertThat(signer.createTemplate(time).createHeaders(path).lines())
        .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
        .containsExactlyInAnyOrderElementsOf(expectedLines);
  }

  @Test
  void omitsTheSignatureWithoutCredentials() {
    var signer = new GetSigner(BUCKET_URL, Region.EU_WEST_1, AnonymousCredentialsProvider.create());

    assertThat(signer.createRequest("key", "0-3"))
        .isEqualTo("GET /bucket/key HTTP/1.1\r\nHost: 127.0.0.1:9000\r\nRange: bytes=0-3\r\n\r\n");
  }

  @Test
  void usesResolvedCredentialsForAtMostThirtySeconds() {
    var resolutionCount = new AtomicInteger();
    var signer =
        new GetSigner(
            BUCKET_URL,
            Region.EU_WEST_1,
            () -> AwsBasicCredentials.create("id" + resolutionCount.incrementAndGet(), "secret"));

    assertThat(signer.createRequest("first", "0-3", 0)).contains("Credential=id1/");
    assertThat(signer.createRequest("second", "0-3", SECONDS.toNanos(29)))
        .contains("Credential=id1/");
    assertThat(signer.createRequest("second", "0-3", SECONDS.toNanos(31)))
        .contains("Credential=id2/");
  }
}
