package io.roost.writer.service;

import io.roost.protocol.HostPort;
import io.roost.storage.StorePin;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link WriterServer} for each store that the endpoint leads to in turn. A server's
 * client is pinned to one store, so no load, cache, announcement or collection spans two.
 * Thread-safe.
 */
public final class RestartingWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartingWriter.class);

  private record Instance(StorePin pin, ObjectStore store, WriterServer server) {
    void close() {
      try (store) {
        server.close();
      }
    }
  }

  private final WriterSettings settings;
  private final StoreLocation location;
  private final int maxConnections;
  private volatile Instance instance;
  private boolean isStopping;

  /** Binds the listen address and starts serving. */
  public RestartingWriter(WriterSettings settings, StoreLocation location, int maxConnections) {
    this.location = location;
    this.maxConnections = maxConnections;
    instance = startInstance(settings, location, maxConnections);
    this.settings = settings.withListenAddress(instance.server.getAddress());
  }

  public HostPort getAddress() {
    return settings.listenAddress();
  }

  /** Blocks until the thread is interrupted, or a restart fails. */
  public void restartOnStoreChanges() throws InterruptedException {
    while (true) {
      instance.pin.awaitOtherStore();
      synchronized (this) {
        while (isStopping) {
          wait();
        }
        LOGGER.warn("A new connection reached another store; abandoning all loads and restarting");
        instance.close();
        instance = startInstance(settings, location, maxConnections);
      }
    }
  }

  /** As {@link WriterServer#drainLoads}. No restart follows. */
  public boolean drainLoads(Duration timeout) throws InterruptedException {
    return stopRestarting().server.drainLoads(timeout);
  }

  @Override
  public void close() {
    stopRestarting().close();
  }

  private synchronized Instance stopRestarting() {
    isStopping = true;
    return instance;
  }

  private static Instance startInstance(
      WriterSettings settings, StoreLocation location, int maxConnections) {
    var pin = new StorePin();
    ObjectStore store =
        location.openWithConnectionCheck(
            maxConnections, StoreLocation.DEFAULT_REQUEST_TIMEOUT, pin::checkConnection);
    return new Instance(pin, store, new WriterServer(settings, store));
  }
}
