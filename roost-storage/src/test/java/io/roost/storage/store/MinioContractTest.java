package io.roost.storage.store;

import java.time.Duration;
import java.util.UUID;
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
}
