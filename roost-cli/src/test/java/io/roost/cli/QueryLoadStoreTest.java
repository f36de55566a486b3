package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.reader.ReaderServer;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.QueryLoad;
import io.roost.writer.SegmentLoader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query's result is published only to a store that has the objects which the reader read. */
class QueryLoadStoreTest {
  private static final ObjectStore READER_STORE = new InMemoryObjectStore();
  private static final ObjectStore OTHER_STORE = new InMemoryObjectStore();

  @AutoClose private static ReaderServer reader;
  @AutoClose private static RoostClient client;

  @BeforeAll
  static void startReader() throws InterruptedException {
    try (var publisher = new Publisher(READER_STORE);
        var otherPublisher = new Publisher(OTHER_STORE)) {
      publisher.publishSegment("vip", IdSet.of(1));
      publisher.publishSegment("vip", IdSet.of(1, 2));
      publisher.publishSegment("eu", IdSet.of(1, 2, 3));
      otherPublisher.publishSegment("vip", IdSet.of(7));
      otherPublisher.publishSegment("eu", IdSet.of(7));
    }
    reader = TestReaders.startReader(READER_STORE);
    client = TestReaders.connectClient(reader);
  }

  @ParameterizedTest
  @CsvSource({"vip@1, 1", "vip, 2", "eu, 3"})
  void refusesAReaderOfAnotherStore(String query, long expectedCardinality) {
    assertThatThrownBy(() -> publishResult(OTHER_STORE, query))
        .hasMessageContaining("the reader serves another store");
    assertThat(publishResult(READER_STORE, query)).isEqualTo(expectedCardinality);
  }

  @Test
  void refusesAnOperandWhosePointerWasRestored() {
    String key = Pointer.getKey("opted-out");
    try (var publisher = new Publisher(READER_STORE)) {
      publisher.publishSegment("opted-out", IdSet.of(1));
      byte[] oldPointer = READER_STORE.get(key).orElseThrow().content();
      publisher.publishSegment("opted-out", IdSet.of(1, 2));
      READER_STORE.put(key, oldPointer, WriteCondition.NONE);
    }
    assertThatThrownBy(() -> publishResult(READER_STORE, "eu EXCLUDING opted-out"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
  }

  private static long publishResult(ObjectStore store, String query) {
    try (var publisher = new Publisher(store)) {
      return new SegmentLoader(publisher, _ -> {})
          .publishSegment(
              QueryLoad.createRequest(
                  store, publisher, client, "copy", query, LoadOptions.DEFAULT, null))
          .getCardinality();
    }
  }
}
