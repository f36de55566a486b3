package io.roost.storage.store;

import java.time.Duration;

/** Runs the contract through the client of readers. */
class PollingStoreContractTest extends TestStoreContractTest {
  @Override
  ObjectStore openStore(StoreLocation authorized) {
    return authorized.openForPolling(
        64, Duration.ofSeconds(60), connection -> connection.get("absent").isEmpty());
  }
}
