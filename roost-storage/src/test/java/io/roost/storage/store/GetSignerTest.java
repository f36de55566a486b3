package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Utilities;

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
    var signer = new GetSigner(bucketUrl, region, credentials);

    assertThat(bucketUrl).hasScheme("https");
    assertThat(signer.createRequest("data/a b\r\n", "Range: bytes=0-3\r\n"))
        .startsWith("GET " + path + "data/a%20b%0D%0A HTTP/1.1\r\n")
        .contains(
            "Host: " + host + "\r\n",
            "X-Amz-Security-Token: token\r\n",
            regionId + "/s3/aws4_request")
        .endsWith("\r\nRange: bytes=0-3\r\n\r\n");
  }
}
