package io.roost.storage.store;

import static io.roost.storage.store.ObjectStoreContract.FIRST;
import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IdleTimeoutHttpClientTest {
  /** Sends one byte every 10 ms. */
  private static final class SlowHttpClient implements SdkHttpClient {
    volatile boolean isAborted;

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      return new ExecutableHttpRequest() {
        @Override
        public HttpExecuteResponse call() throws IOException {
          InputStream body = request.contentStreamProvider().orElseThrow().newStream();
          while (body.read(new byte[1]) > 0) {
            LockSupport.parkNanos(10_000_000);
          }
          return HttpExecuteResponse.builder()
              .response(SdkHttpResponse.builder().statusCode(200).build())
              .build();
        }

        @Override
        public void abort() {
          isAborted = true;
        }
      };
    }

    @Override
    public void close() {}
  }

  @Test
  void uploadThatProgressesOutlastsTheTimeout() throws IOException {
    var delegate = new SlowHttpClient();
    var request =
        HttpExecuteRequest.builder()
            .request(
                SdkHttpRequest.builder()
                    .method(SdkHttpMethod.PUT)
                    .uri("http://127.0.0.1/key")
                    .build())
            .contentStreamProvider(ContentStreamProvider.fromByteArray(new byte[150]))
            .build();

    new IdleTimeoutHttpClient(delegate, Duration.ofSeconds(1)).prepareRequest(request).call();

    assertThat(delegate.isAborted).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void uploadToASilentServerTimesOut(String scheme) throws IOException {
    try (var server = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        ObjectStore store =
            StoreLocation.parse("s3://bucket", scheme + "://127.0.0.1:" + server.getLocalPort())
                .withCredentials("client", "secret")
                .open(1, Duration.ofMillis(200))) {
      assertFails(Kind.UNAVAILABLE, () -> store.put("key", FIRST, WriteCondition.NONE));
    }
  }
}
