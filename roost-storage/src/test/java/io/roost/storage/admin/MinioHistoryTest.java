package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Lists histories on the MinIO server that {@code .ci/checks/minio} starts. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MINIO_ENDPOINT", matches = ".+")
class MinioHistoryTest {
  @Test
  void findsTheNameAfterOneThatBeginsALargeSibling() {
    try (ObjectStore store =
        StoreLocation.parse(
                "s3://roost/" + UUID.randomUUID(), System.getenv("ROOST_TEST_MINIO_ENDPOINT"))
            .withCredentials("testkey", "testsecret123")
            .open(64, Duration.ofSeconds(60))) {
      StorageEnvironment.SYSTEM.forEachInParallel(
          IntStream.rangeClosed(1, 2200).boxed().toList(),
          16,
          version ->
              store.put(
                  VersionRecord.getKey(version % 2 == 0 ? "vip" : "vip-2", version),
                  new byte[1],
                  WriteCondition.NONE));
      store.put(VersionRecord.getKey("weekly", 1), new byte[1], WriteCondition.NONE);

      assertThat(HistoryAudit.listSegmentNames(store, StoreRetrier.NONE))
          .containsExactly("vip", "vip-2", "weekly");
    }
  }
}
