package io.roost.query.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.CacheEnvironment;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.WarmHint;
import io.roost.cache.load.StorePageSource;
import io.roost.protocol.Partitioning;
import io.roost.query.version.ResolverFixture;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HotCopiesTest implements PeerRouter, CacheEnvironment {
  private static final int OWN_ID = 5;
  private static final int FOREIGN_ID = 1 << 30;

  private final ResolverFixture clock = new ResolverFixture();
  private final SegmentCache cache =
      new SegmentCache(
          CacheSettings.of(64 << 20, 1 << 20),
          new StorePageSource((_, _, _, _, _) -> new CompletableFuture<>()),
          this);
  private boolean isRecovering;
  private final HotCopies copies = new HotCopies(cache, clock, () -> isRecovering);

  @Test
  void copiesALargeSegmentOnlyInThisReadersColocatedRanges() {
    assertThat(countBackgroundLoads(100 << 20, FOREIGN_ID)).isZero();
    assertThat(countBackgroundLoads(100 << 20, OWN_ID)).isPositive();
    assertThat(countBackgroundLoads(100 << 20, FOREIGN_ID)).isZero();
  }

  @Test
  void ignoresTheRetriesThatFollowAnOutage() {
    isRecovering = true;
    assertThat(countBackgroundLoads(100 << 20, OWN_ID)).isZero();
    isRecovering = false;
    assertThat(countBackgroundLoads(100 << 20, OWN_ID)).isPositive();
  }

  @Test
  void doesNotCopyRangesOfASegmentThatNoFleetColocates() {
    assertThat(countBackgroundLoads(32 << 20, OWN_ID)).isZero();
  }

  /** Checks {@code id} 200 times a second for 5 s. */
  private long countBackgroundLoads(int objectLength, int id) {
    var object = new ObjectDescriptor(objectLength, objectLength - 1024, 512, 0, 1, 0, 39_999);
    var version = new SegmentVersion("opted-out", 1, 0, 0, object);
    long initialLoadCount = cache.getStatistics().backgroundLoadCount();
    for (int i = 0; i < 1000; i++) {
      clock.advanceMillis(5);
      assertThat(copies.probeCopy(this, version, id)).isEqualTo(SegmentCache.NOT_CACHED);
      copies.recordPeerRequest(this, version, id);
    }
    return cache.getStatistics().backgroundLoadCount() - initialLoadCount;
  }

  @Override
  public Peer findPeer(int slot) {
    return slot == Partitioning.getColocatedSlot(OWN_ID)
        ? null
        : (_, _) -> new CompletableFuture<>();
  }

  @Override
  public int getReaderCount() {
    return 200;
  }

  @Override
  public boolean ownsSlot(int slot) {
    return findPeer(slot) == null;
  }

  @Override
  public void sendHint(WarmHint hint) {}
}
