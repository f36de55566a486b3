package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Utilities;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

class GetSignerTest {
  @AutoClose StoreCredentials credentials;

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
    credentials =
        new StoreCredentials(
            () -> () -> AwsSessionCredentials.create("id", "secret", "token"),
            StoreCredentials.REFRESH_INTERVAL);
    var signer = new GetSigner(bucketUrl, region, credentials, InstantSource.system());

    assertThat(bucketUrl).hasScheme("https");
    assertThat(signer.createRequest("data/a b\r\n", "Range: bytes=0-3\r\n"))
        .startsWith("GET " + path + "data/a%20b%0D%0A HTTP/1.1\r\n")
        .contains(
            "Host: " + host + "\r\n",
            "X-Amz-Security-Token: token\r\n",
            regionId + "/s3/aws4_request")
        .endsWith("\r\nRange: bytes=0-3\r\n\r\n");
  }

  static Stream<AwsCredentials> listIdentities() {
    return Stream.of(
        AwsBasicCredentials.create("id", "se/cr+et"),
        AwsBasicCredentials.create(" id\n", "secret\n"),
        AwsSessionCredentials.create("id", "secret", "to/k+en=="),
        AnonymousCredentialsProvider.create().resolveCredentials());
  }

  @ParameterizedTest
  @MethodSource("listIdentities")
  void createsSameRequestAsSdkAcrossMidnight(AwsCredentials identity) {
    credentials = new StoreCredentials(() -> () -> identity, StoreCredentials.REFRESH_INTERVAL);
    var now = new AtomicReference<>(Instant.parse("2026-12-31T23:59:58.500Z"));
    var bucketUrl = URI.create("http://store.test:9000/bucket/");
    var signer = new GetSigner(bucketUrl, Region.EU_WEST_1, credentials, now::get);

    for (String key : List.of("data/0a/a_b.c-1", "a b+c*~%", "x//../y:@[`^", "é€", "a")) {
      assertThat(signer.createRequest(key, "").split("\r\n"))
          .containsExactlyInAnyOrderElementsOf(signWithSdk(bucketUrl, key, identity, now.get()));
      now.updateAndGet(time -> time.plusMillis(600));
    }
  }

  private static List<String> signWithSdk(
      URI bucketUrl, String key, AwsCredentials identity, Instant time) {
    String path = bucketUrl.getRawPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    var request =
        SignRequest.builder(identity)
            .request(
                SdkHttpRequest.builder()
                    .method(SdkHttpMethod.GET)
                    .uri(bucketUrl)
                    .encodedPath(path)
                    .putHeader("Host", bucketUrl.getRawAuthority())
                    .build())
            .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC))
            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
            .putProperty(AwsV4HttpSigner.REGION_NAME, Region.EU_WEST_1.id())
            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
            .build();
    List<String> lines = new ArrayList<>(List.of("GET " + path + " HTTP/1.1"));
    AwsV4HttpSigner.create()
        .sign(request)
        .request()
        .forEachHeader((name, values) -> lines.add(name + ": " + values.getFirst()));
    return lines;
  }
}
