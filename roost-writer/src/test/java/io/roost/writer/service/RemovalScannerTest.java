package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RemovalScannerTest {
  @Test
  void searchesFromOnePointerShareTheirReads() {
    var backend = new InMemoryObjectStore();
    var readCount = new AtomicInteger();
    var scanner =
        new RemovalScanner(
            new InterceptingObjectStore(backend) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                readCount.incrementAndGet();
                return request.get();
              }
            });
    try (var publisher = new Publisher(backend)) {
      publisher.publishSegment("a", IdSet.of(1, 7));
      publisher.beginLoad("a", LoadOptions.DEFAULT).publishUpdate(IdUpdate.of(null, IdSet.of(7)));
      for (int id = 10; id < 30; id++) {
        publisher.addIds("a", IdSet.of(id), LoadOptions.DEFAULT);
      }
      Pointer pointer = publisher.readPointer("a");

      assertThat(scanner.mayHaveRemoved(pointer, 1, IdSet.of(8))).isFalse();
      assertThat(readCount.getAndSet(0)).isPositive();
      assertThat(scanner.mayHaveRemoved(pointer, 1, IdSet.of(7))).isTrue();
      assertThat(scanner.mayHaveRemoved(pointer, 2, IdSet.of(7))).isFalse();
      assertThat(readCount).hasValue(0);
      assertThat(scanner.mayHaveRemoved(pointer, 0, IdSet.of(8))).isTrue();
    }
  }
}
