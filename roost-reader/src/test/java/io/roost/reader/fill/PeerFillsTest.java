package io.roost.reader.fill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.EventLoopGroup;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.StorePageSource;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.InMemoryObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class PeerFillsTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final ConnectionOptions options = new ConnectionOptions("", null);
  private final StorePageSource pages =
      new StorePageSource((_, _, _, _, _, _) -> new CompletableFuture<>());
  private final EventLoopGroup eventLoop = Transports.createEventLoopGroup("test-io", 1);
  private final ConnectionPool pool = new ConnectionPool(eventLoop, options);

  @AfterEach
  void stopConnections() {
    pool.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aReaderWithoutAnsweredPollsRefusesThePeersThatWaitForItsRead() {
    var version =
        new SegmentVersion("a", 1, 0, 0, SegmentObject.encode(IdSet.of(1)).getDescriptor());
    try (var resolver = new VersionResolver(store, store, _ -> {});
        PeerFills fills = createFills()) {
      fills.start(new SegmentCache(CacheSettings.of(4 << 20, 1 << 20), pages), resolver, _ -> {});
      CompletableFuture<Void> preparation =
          fills.prepareBytes(new DirectoryRequest(version, true, Priority.CHECK), true);
      assertThat(preparation).isNotDone();

      fills.runMaintenance();

      assertThat(RoostException.from(preparation.exceptionNow()).getCode())
          .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
    }
  }

  @Test
  void connectionsMayStillSubmitRepliesAfterTheClose() {
    PeerFills fills = createFills();
    fills.close();
    assertThatNoException().isThrownBy(() -> fills.worker.execute(() -> {}));
  }

  private PeerFills createFills() {
    var self = new Member("reader", new HostPort("127.0.0.1", 1));
    var assignment = new LocalAssignment(Assignment.createDefault(List.of(self), 1 << 20), self);
    return new PeerFills(
        new PeerFills.Store(pages, (_, _) -> new CompletableFuture<>(), 0, store, () -> false),
        () -> assignment,
        pool,
        options);
  }
}
