package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ListPage;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReservedSuffixesTest extends StorageFixture {
  @ParameterizedTest
  @ValueSource(strings = {"vip__XLDIR__", "vip.versions"})
  void newSegmentMustNotEndInAReservedSuffix(String segment) {
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.publishSegment(segment, IdSet.of(1)));

    publisher.publishSegment(segment + "-2", IdSet.of(1));
    assertThat(readCatalog()).containsOnlyKeys(segment + "-2");
  }

  @Test
  void existingSegmentAcceptsLoadsAndSurvivesARebuildOnMinio() {
    String segment = publishExistingSegment();

    new CatalogWriter(createMinioStore(), environment).rebuildCatalog();

    assertThat(readCatalog()).isEqualTo(Map.of(segment, 2L));
  }

  @Test
  void replacedVersionsOfAnExistingSegmentAreCollectedOnMinio() {
    String segment = publishExistingSegment();
    publisher.publishSegment(segment, IdSet.of(2));

    for (int index = 0; index < 3; index++) {
      assertThat(createCollector(createMinioStore()).collectGarbage().problems()).isEmpty();
      time.sleep(Duration.ofHours(1));
    }

    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(1);
    assertThat(listKeys("gc/")).isEmpty();
    assertContent(segment, 2);
  }

  private String publishExistingSegment() {
    String segment = "vip__XLDIR__";
    var first = new VersionRecord(segment, 1, null, "first", Instant.EPOCH, "", Map.of());
    byte[] pointer = Pointer.createInitial(segment).withVersion(first).encode();
    store.put(Pointer.getKey(segment), pointer, WriteCondition.NONE);
    publisher.publishSegment(segment, IdSet.of(1));
    return segment;
  }

  private ObjectStore createMinioStore() {
    return new InterceptingObjectStore(store) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }

      @Override
      public ListPage listPage(String prefix, String startAfter, String token) {
        ListPage page = super.listPage(prefix, startAfter, token);
        return prefix.contains("__XLDIR__/") ? page : convertToMinioPage(page);
      }
    };
  }

  private static ListPage convertToMinioPage(ListPage page) {
    return new ListPage(
        page.objects().stream()
            .filter(object -> !object.key().contains("__XLDIR__/"))
            .map(object ->
                new ObjectSummary(
                    object.key().replace("__XLDIR__", "/"),
                    object.length(),
                    object.etag(),
                    object.lastModified()))
            .toList(),
        page.continuationToken());
  }
}
