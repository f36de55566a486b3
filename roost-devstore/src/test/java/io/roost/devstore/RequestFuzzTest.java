package io.roost.devstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayInputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seed inputs. With JAZZER_FUZZ=1, fuzzes the request parsers for a minute. */
class RequestFuzzTest {
  private static final long OBJECT_LENGTH = 1000;

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesOrAnswersWithAClientError(byte @NotNull [] bytes) throws Throwable {
    String text = new String(bytes, ISO_8859_1);
    runParser(() ->
        assertThat(new AwsChunkedInputStream(new ByteArrayInputStream(bytes)).readAllBytes())
            .hasSizeLessThan(bytes.length));
    runParser(() -> {
      ByteRange range = ByteRange.parse(text, OBJECT_LENGTH).orElse(new ByteRange(0, 1));
      assertThat(range.start()).isNotNegative();
      assertThat(range.end()).isBetween(range.start() + 1, OBJECT_LENGTH);
    });
    runParser(() -> {
      S3Request request =
          S3Request.parse(
              new DefaultHttpRequest(
                  HttpVersion.HTTP_1_1,
                  HttpMethod.GET,
                  "/" + text.replaceAll("[\\s\\p{Cntrl}]", "")));
      assertThat(request.getPath()).doesNotStartWith(".");
      assertThat(request.getKeyOrPrefix()).startsWith(request.getDirectories(2));
    });
  }

  private static void runParser(Executable parser) throws Throwable {
    try {
      parser.execute();
    } catch (S3Exception error) {
      assertThat(error.toResponse().status).isBetween(400, 499);
    }
  }

  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "3;chunk-signature=00\r\nabc\r\n0\r\n\r\n",
            "bytes=5-2000",
            "bytes=-0",
            "bucket/data/a%20b/c?uploadId=1",
            "bucket?prefix=a/%")
        .map(seed -> seed.getBytes(ISO_8859_1));
  }
}
