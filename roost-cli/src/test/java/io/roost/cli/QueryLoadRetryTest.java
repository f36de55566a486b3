package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.client.RoostClient;
import io.roost.reader.ReaderServer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.LoadRequest;
import io.roost.writer.QueryLoad;
import io.roost.writer.SegmentLoader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An attempt with an unknown outcome commits after its retry has read a newer operand. */
@Timeout(60)
class QueryLoadRetryTest {
  private final ObjectStore store = new InMemoryObjectStore();
  @AutoClose private final Publisher publisher = new Publisher(store);
  private final SegmentLoader loader = new SegmentLoader(publisher, _ -> {});
  @AutoClose private ReaderServer reader;
  @AutoClose private RoostClient client;
  private LoadRequest firstAttempt;

  @BeforeEach
  void startFirstAttempt() throws InterruptedException {
    publisher.publishSegment("vip", IdSet.of(1));
    reader = TestReaders.startReader(store);
    client = TestReaders.connectClient(reader);
    firstAttempt = createRequest("vip");
    publisher.publishSegment("vip", IdSet.of(1, 2));
  }

  @Test
  void retryReturnsTheFirstAttemptsVersion() {
    LoadRequest retry = createRequest("vip");
    VersionRecord original = loader.publishSegment(firstAttempt);

    assertThat(original.getCardinality()).isEqualTo(1);
    assertThat(loader.publishSegment(retry)).isEqualTo(original);
  }

  @Test
  void retryWithAnotherQueryIsRefused() {
    LoadRequest retry = createRequest("vip@2");
    loader.publishSegment(firstAttempt);

    assertThatThrownBy(() -> loader.publishSegment(retry)).hasMessageContaining("other content");
  }

  private LoadRequest createRequest(String query) {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("freeze").withBaseVersion(0L);
    return QueryLoad.createRequest(store, publisher, client, "frozen", query, options, null);
  }
}
