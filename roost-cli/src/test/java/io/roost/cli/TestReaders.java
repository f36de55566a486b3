package io.roost.cli;

import static io.roost.devstore.Polling.waitUntil;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.ReaderServer;
import io.roost.reader.ReaderSettings;
import io.roost.storage.store.ObjectStore;

/** Readers that run in the test's process. */
final class TestReaders {
  static final String TOKEN = "secret";

  private static final long MIB = 1 << 20;

  private TestReaders() {}

  /** Returns a reader that is ready. */
  static ReaderServer startReader(ObjectStore store) throws InterruptedException {
    ReaderServer reader = createReader(store);
    awaitReady(reader);
    return reader;
  }

  static void awaitReady(ReaderServer reader) throws InterruptedException {
    waitUntil(reader::isReady);
  }

  static ReaderServer createReader(ObjectStore store) {
    return createReader((_, _, _) -> store);
  }

  static ReaderServer createReader(ReaderServer.StoreOpener stores) {
    var settings =
        new ReaderSettings(
            new HostPort("127.0.0.1", 0),
            null,
            null,
            "",
            MemoryPlan.create(512 * MIB, 80 * MIB, 12 * MIB, 16 * MIB),
            1,
            new ConnectionOptions(TOKEN, null),
            null);
    return new ReaderServer(settings, stores);
  }

  static RoostClient connectClient(ReaderServer reader) {
    return RoostClient.builder(reader.getAddress().toString()).setToken(TOKEN).connect();
  }
}
