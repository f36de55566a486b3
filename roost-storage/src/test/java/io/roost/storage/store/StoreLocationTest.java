package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.RoostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreLocationTest {
  @ParameterizedTest
  @CsvSource({"s3://b,''", "s3://b/,''", "s3://b/x/y,x/y/", "s3://b/x/,x/"})
  void normalizesThePrefix(String storeUrl, String expectedPrefix) {
    assertThat(StoreLocation.parse(storeUrl, null).prefix()).isEqualTo(expectedPrefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bucket", "s3://", "gs://b", "s3://b//x", "s3://b/../x", "s3://b c"})
  void refusesAMalformedStoreUrl(String storeUrl) {
    assertThatThrownBy(() -> StoreLocation.parse(storeUrl, null))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(storeUrl);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "localhost:1",
        "ftp://localhost",
        "http://",
        "http://localhost:99999",
        "http://localhost,http://localhost"
      })
  void refusesAMalformedEndpoint(String endpoint) {
    assertThatThrownBy(() -> StoreLocation.parse("s3://b", endpoint))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(endpoint);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://ids--use1-az4--x-s3/roost", "s3://ids--use1-az4--xa-s3"})
  void refusesADirectoryBucket(String storeUrl) {
    assertThatThrownBy(() -> StoreLocation.parse(storeUrl, null))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining("directory bucket");
  }

  @Test
  void keepsSecretsOutOfMessages() {
    assertThatThrownBy(() -> StoreLocation.parse("s3://b", "http://user:hunter2@localhost"))
        .hasMessageNotContaining("hunter2");
    assertThat(new StoreLocation.Credentials("id", "hunter2").toString()).doesNotContain("hunter2");
  }
}
