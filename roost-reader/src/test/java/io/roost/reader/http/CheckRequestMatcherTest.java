package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.protocol.Ids;
import io.roost.server.AccessToken;
import io.roost.server.QueryParameters;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckRequestMatcherTest {
  private static final String SUFFIX = " HTTP/1.1\r\nHost: a\r\n\r\n";
  private static final String REQUEST = "GET /v1/contains?q=a&id=1" + SUFFIX;
  private static final RequestHead HEAD =
      new RequestHead(
          new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
          new AccessToken((String) null));

  private final CheckRequestMatcher matcher = new CheckRequestMatcher();

  @BeforeEach
  void recordFirstRequest() {
    assertThat(matcher.matchRequest(createBuffer(REQUEST))).isNull();
    matcher.recordRequest(REQUEST.length(), HEAD);
  }

  @Test
  void consumesExactlyOneRequest() {
    ByteBuf input =
        createBuffer("GET /v1/contains?id=4294967295&q=b%40>=1+OR%20c" + SUFFIX + REQUEST);
    assertThat(matcher.matchRequest(input)).isSameAs(HEAD);
    assertThat(getExpression()).isEqualTo("b@>=1 OR c");
    assertThat(matcher.getId()).isEqualTo(-1);
    assertThat(input.toString(ISO_8859_1)).isEqualTo(REQUEST);
  }

  @Test
  void matchesNoPartialRequestAndNoOtherHeaders() {
    for (int length = 1; length < REQUEST.length(); length++) {
      assertThat(matcher.matchRequest(createBuffer(REQUEST.substring(0, length)))).isNull();
    }
    for (int index = REQUEST.indexOf(SUFFIX); index < REQUEST.length(); index++) {
      ByteBuf input = createBuffer(REQUEST).setByte(index, '\t');
      assertThat(matcher.matchRequest(input)).isNull();
      assertThat(input.readerIndex()).isZero();
    }
  }

  @Test
  void agreesWithNettyOnEveryUriThatItMatches() {
    List<String> tokens =
        List.of(
            "q=", "id=", "&", "a", "7", "0", "42949", "67296", "+", "%", "%2", "%20", "%26", "%c3",
            "%a9", "%00", "%zz", "#", ";", "=", "?", " ", "\t", "\u00e9", "\u007f", "-", "\0");
    var random = new SplittableRandom(1);
    int matchCount = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      var uri = new StringBuilder(trial % 2 == 0 ? "q=a&id=1" : "id=1&q=a");
      for (int edit = random.nextInt(4); edit >= 0; edit--) {
        uri.insert(random.nextInt(uri.length() + 1), tokens.get(random.nextInt(tokens.size())));
      }
      uri.insert(0, "/v1/contains?");
      if (matcher.matchRequest(createBuffer("GET " + uri + SUFFIX)) != null) {
        matchCount++;
        var parameters = new QueryParameters(uri.toString());
        parameters.allowOnly(List.of("q", "id"));
        assertThat(getExpression()).as("%s", uri).isEqualTo(parameters.getRequired("q"));
        assertThat(matcher.getId()).isEqualTo(Ids.parseId("id", parameters.getRequired("id")));
      }
    }
    assertThat(matchCount).isGreaterThan(1000);
  }

  private String getExpression() {
    return new String(matcher.getExpression(), 0, matcher.getExpressionLength(), UTF_8);
  }

  private static ByteBuf createBuffer(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }
}
