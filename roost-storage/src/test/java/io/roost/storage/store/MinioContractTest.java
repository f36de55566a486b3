package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.Publisher;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract against the MinIO server that {@code .ci/checks/minio} starts. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MINIO_ENDPOINT", matches = ".+")
class MinioContractTest extends ObjectStoreContract {
  private static final String ENDPOINT = System.getenv("ROOST_TEST_MINIO_ENDPOINT");

  private final String storeUrl = "s3://roost/" + UUID.randomUUID();

  @Override
  ObjectStore createStore() {
    return createLocation(ENDPOINT).open(64, Duration.ofSeconds(60));
  }

  private StoreLocation createLocation(String endpoint) {
    return StoreLocation.parse(storeUrl, endpoint).withCredentials("testkey", "testsecret123");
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

  @Test
  void uploadsThatAreDamagedAfterTlsAreRefused(@TempDir Path directory) throws Exception {
    var certificate = TestCertificate.create(directory, "127.0.0.1");
    byte[] damaged = {1, CorruptingTlsProxy.MARKER};
    String uploadId = store.createUpload("multipart");
    try (var proxy = new CorruptingTlsProxy(certificate, URI.create(ENDPOINT).getPort());
        ObjectStore client =
            createLocation(proxy.getEndpoint())
                .withTrustedCertificates(certificate.certificateFile())
                .open()) {
      client.put("key", FIRST, WriteCondition.NONE);
      assertThatThrownBy(() -> client.put("key", damaged, WriteCondition.NONE))
          .hasMessageContaining("Content-Md5")
          .hasFieldOrPropertyWithValue("transient", true);
      assertThatThrownBy(() -> client.uploadPart("multipart", uploadId, 1, damaged, 2))
          .hasMessageContaining("Content-Md5");
    }
    assertThat(store.get("key").orElseThrow().content()).isEqualTo(FIRST);
  }
}
