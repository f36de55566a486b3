package io.roost.reader.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.server.AccessToken;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class RequestHeadTest {
  private final AccessToken token = new AccessToken((String) null);

  @Test
  @SuppressWarnings("UnusedVariable") // Assigning null releases the request.
  void doesNotRetainItsRequest() {
    HttpRequest request = createRequest();
    var head = new RequestHead(request, token);
    var reference = new WeakReference<>(request);
    request = null;
    System.gc();
    assertThat(reference.get()).isNull();
    assertThat(head.getRetainedBytes()).isZero();
  }

  @Test
  void isChargedForLongHeaderValues() {
    HttpRequest request = createRequest();
    request.headers().set(RequestHead.TIMEOUT_HEADER, "0".repeat(9999) + "1");
    assertThat(new RequestHead(request, token).getRetainedBytes()).isEqualTo(10_000);
  }

  private static HttpRequest createRequest() {
    return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/contains?q=a&id=1");
  }
}
