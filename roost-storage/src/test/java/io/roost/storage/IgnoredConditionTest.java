package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IgnoredConditionTest extends StorageFixture {
  @ParameterizedTest
  @ValueSource(strings = {"If-Match", "If-None-Match"})
  void nothingIsWrittenToAStoreThatIgnoresACondition(String header) {
    publisher.pollCatalog(); // Measures the store's clock, so that the publish takes no time.
    publisher.publishSegment("vip", IdSet.of(1));
    store.delete(CatalogHead.KEY);
    List<ObjectSummary> before = store.list("");
    ObjectStore ignoring = createStoreIgnoring(header);
    Publisher refused = new Publisher(ignoring, environment);

    for (Runnable write :
        List.<Runnable>of(
            () -> refused.publishSegment("vip", IdSet.of(2)),
            () -> refused.publishSegment("new", IdSet.of(2)),
            () -> refused.deleteSegment("vip", LoadOptions.DEFAULT),
            () -> refused.rollBackSegment("vip", 1, LoadOptions.DEFAULT),
            () -> refused.updatePolicy("vip", _ -> new SegmentPolicy(0, Duration.ZERO)),
            () -> new CatalogWriter(ignoring, environment).rebuildCatalog(),
            () -> createCollector(ignoring).collectGarbage())) {
      assertThatThrownBy(write::run)
          .isInstanceOf(StoreException.class)
          .hasMessageContaining(header);
    }

    assertThat(store.list("")).isEqualTo(before);
  }

  private ObjectStore createStoreIgnoring(String header) {
    return new InterceptingObjectStore(store) {
      @Override
      public String put(String key, byte[] content, WriteCondition condition) {
        boolean isIgnored = condition.mustBeAbsent() == header.equals("If-None-Match");
        return super.put(key, content, isIgnored ? WriteCondition.NONE : condition);
      }

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }
    };
  }
}
