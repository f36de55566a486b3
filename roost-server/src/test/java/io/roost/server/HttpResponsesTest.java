package io.roost.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpResponsesTest {
  /** A reader of b050df6 without a store id refuses every request that has Roost-Store-Id. */
  @ParameterizedTest
  @CsvSource({
    "ffffffff00000001-url, Roost-Store-Fingerprint",
    "0123456789abcdef-url, Roost-Store-Id"
  })
  void fingerprintHasItsOwnHeader(String storeId, String expectedHeader) {
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpResponses.addStoreId(response, storeId);
    assertThat(response.headers().names()).containsExactly(expectedHeader);

    var request =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/", response.headers());
    assertThat(HttpResponses.getClientStoreId(request)).isEqualTo(storeId);
  }
}
