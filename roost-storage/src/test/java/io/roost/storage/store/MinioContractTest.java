package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.Publisher;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs the contract against the MinIO server that {@code .ci/checks/minio} starts. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MINIO_ENDPOINT", matches = ".+")
class MinioContractTest extends ObjectStoreContract {
  @Override
  ObjectStore createStore() {
    String endpoint = System.getenv("ROOST_TEST_MINIO_ENDPOINT");
    return StoreLocation.parse("s3://roost/" + UUID.randomUUID(), endpoint)
        .withCredentials("testkey", "testsecret123")
        .open(64, Duration.ofSeconds(60));
  }

  @Test
  void headThatAStalledWriteRecreatesIsRejected() {
    try (Publisher publisher = new Publisher(store)) {
      publisher.publishSegment("vip", IdSet.of(1));
    }
    StoredObject oldHead = store.get(CatalogHead.KEY).orElseThrow();
    try (Publisher publisher = new Publisher(store)) {
      publisher.publishSegment("vip", IdSet.of(2));
    }
    store.delete(CatalogHead.KEY);

    // A server that refuses the write, as S3 does, needs no guard.
    assertThatThrownBy(
            () -> {
              store.put(CatalogHead.KEY, oldHead.content(), WriteCondition.ifMatch(oldHead.etag()));
              var _ = new MetadataReader(store).readHead();
            })
        .satisfiesAnyOf(
            failure -> assertThat(failure).hasMessageContaining(HeadGuard.KEY),
            failure ->
                assertThat(failure)
                    .hasFieldOrPropertyWithValue("kind", StoreException.Kind.PRECONDITION_FAILED));
  }
}
