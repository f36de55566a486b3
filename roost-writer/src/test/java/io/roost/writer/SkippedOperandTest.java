package io.roost.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.Expression;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippedOperandTest {
  @Test
  void queryLoadRefusesAMinimumThatARestoreSkipped() {
    var store = new InMemoryObjectStore();
    var metadata = new MetadataReader(store);
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1));
      publisher.publishSegment("a", IdSet.of(2));
      long floor =
          new RestoreGuard(store, StoreRetrier.NONE)
              .finishRestore(true, StorageEnvironment.SYSTEM)
              .orElseThrow();
      publisher.publishSegment("a", IdSet.of(3));

      assertThat(QueryLoad.requireCurrentVersions(metadata, Expression.parse("a@>=2")))
          .isEqualTo("a@>=" + floor);
      for (String query : List.of("a@>=3", "a@>=3 OR a@>=" + floor)) {
        assertThatThrownBy(
                () -> QueryLoad.requireCurrentVersions(metadata, Expression.parse(query)))
            .hasMessageContaining("was lost in a restore");
      }
    }
  }
}
