package io.roost.storage.store;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.store.StoreException.Kind;
import java.time.Duration;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.utils.FunctionalUtils;

@Timeout(60)
class StoreCredentialsTest {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(1);
  private static final String FAILURE = "failure";

  /** Each load blocks until the test supplies its access key id. */
  private final SynchronousQueue<String> accessKeyIds = new SynchronousQueue<>();

  private AwsCredentials loadCredentials() {
    String accessKeyId = FunctionalUtils.invokeSafely(() -> accessKeyIds.take());
    if (accessKeyId.equals(FAILURE)) {
      throw AwsServiceException.builder().statusCode(500).build();
    }
    return AwsBasicCredentials.create(accessKeyId, "secret");
  }

  @Test
  void interruptedRequestDoesNotAbortTheFirstLoad() throws InterruptedException {
    try (var credentials = new StoreCredentials(() -> this::loadCredentials, REFRESH_INTERVAL)) {
      Thread.currentThread().interrupt();
      assertFails(Kind.UNAVAILABLE, credentials::getCredentials);
      assertThat(Thread.interrupted()).isTrue();

      accessKeyIds.put("first");
      assertThat(credentials.getCredentials().accessKeyId()).isEqualTo("first");
    }
  }

  @Test
  void failedOrBlockedRefreshKeepsTheLastCredentials() throws InterruptedException {
    try (var credentials = new StoreCredentials(() -> this::loadCredentials, REFRESH_INTERVAL)) {
      accessKeyIds.put(FAILURE);
      assertFails(Kind.UNAVAILABLE, credentials::getCredentials);
      accessKeyIds.put("first");
      accessKeyIds.put(FAILURE);
      accessKeyIds.put(FAILURE);
      assertThat(credentials.getCredentials().accessKeyId()).isEqualTo("first");

      accessKeyIds.put("second");
      waitUntil(() -> credentials.getCredentials().accessKeyId().equals("second"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ExpiredToken", "InvalidAccessKeyId"})
  void refusedCredentialsBypassTheCacheOfTheProvider(String code) {
    var providerCount = new AtomicInteger();
    try (var credentials =
        new StoreCredentials(
            () ->
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create("key-" + providerCount.incrementAndGet(), "secret")),
            REFRESH_INTERVAL)) {
      assertThat(credentials.getCredentials().accessKeyId()).isEqualTo("key-1");

      var details = AwsErrorDetails.builder().errorCode(code).build();
      credentials.recordFailure(AwsServiceException.builder().awsErrorDetails(details).build());
      waitUntil(() -> credentials.getCredentials().accessKeyId().equals("key-2"));
    }
  }
}
