package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists through the S3 client from servers that reply as MinIO and SeaweedFS do. */
class ListingTest {
  private static final String ATTRIBUTES =
      "<Size>1</Size><ETag>e</ETag><LastModified>2027-01-01T00:00:00Z</LastModified>";

  private HttpServer server;
  @AutoClose private ObjectStore store;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void followsTheTokenWhereStartAfterEndsEarly() throws IOException {
    startServer(query ->
        query.contains("continuation-token=next")
            ? formatPage("", "en/2", "es/1")
            : query.contains("start-after") ? formatPage("") : formatPage("next", "en/1"));

    assertThat(listKeys()).containsExactly("en/1", "en/2", "es/1");
  }

  @Test
  void confirmsTheEndAndDropsRepeatedKeys() throws IOException {
    startServer(query ->
        query.contains("start-after=c")
            ? formatPage("", "c-1", "c")
            : query.contains("start-after=b")
                ? formatPage("", "b", "c-1", "c")
                : formatPage("", "a", "b"));

    assertThat(listKeys()).containsExactly("a", "b", "c-1", "c");
    assertThat(store.listFirstObjects("", "c", StoreRetrier.NONE)).isEmpty();
  }

  @Test
  void ignoresAnUnencodedPrefixInTheReply() throws IOException {
    startServer(_ ->
        "<EncodingType>url</EncodingType><Prefix>10%.csv</Prefix><StartAfter>%</StartAfter>"
            + formatPage("", "10%25.csv"));

    assertThat(store.findObject("10%.csv", StoreRetrier.NONE)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<Status>Enabled</Status>", "<Code>AccessDenied</Code>"})
  void listsTheVersionsOfEachDirectoryOnSeaweedfs(String versioning) throws IOException {
    startServer(query -> {
      if (!query.contains("versions")) {
        return query.contains("versioning") ? versioning : formatPage("");
      }
      if (!query.contains("prefix=in/en/")) {
        return "<CommonPrefixes><Prefix>in/en/</Prefix></CommonPrefixes>" + formatPage("");
      }
      return query.contains("key-marker=in/en/old")
          ? formatVersion("in/en/present", true) + formatPage("")
          : formatVersion("in/en/old", false)
              + "<IsTruncated>true</IsTruncated><NextKeyMarker>in/en/old</NextKeyMarker>";
    });

    assertThat(store.listLatestVersions("in/", StoreRetrier.NONE))
        .extracting(ObjectSummary::key)
        .containsExactly("in/en/present");
  }

  private List<String> listKeys() {
    return store.list("").stream().map(ObjectSummary::key).toList();
  }

  private static String formatVersion(String key, boolean isLatest) {
    return "<Version><Key>%s</Key><IsLatest>%s</IsLatest>%s</Version>"
        .formatted(key, isLatest, ATTRIBUTES);
  }

  private static String formatPage(String token, String... keys) {
    var xml = new StringBuilder();
    for (String key : keys) {
      xml.append("<Contents><Key>%s</Key>%s</Contents>".formatted(key, ATTRIBUTES));
    }
    return "%s<IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
        .formatted(xml, !token.isEmpty(), token);
  }

  private void startServer(UnaryOperator<String> replyByQuery) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String content = replyByQuery.apply(exchange.getRequestURI().getQuery());
          byte[] body =
              (content.contains("AccessDenied") ? "<Error>%s</Error>" : "<Result>%s</Result>")
                  .formatted(content)
                  .getBytes(UTF_8);
          exchange.getResponseHeaders().add("Server", "SeaweedFS 4.18");
          exchange.sendResponseHeaders(content.contains("AccessDenied") ? 403 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    store =
        StoreLocation.parse("s3://bucket", "http://127.0.0.1:" + server.getAddress().getPort())
            .withCredentials("client", "secret")
            .open();
  }
}
