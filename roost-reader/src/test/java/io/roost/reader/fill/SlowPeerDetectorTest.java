package io.roost.reader.fill;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SlowPeerDetectorTest {
  private static final Member FIRST = new Member("first", new HostPort("127.0.0.1", 1));
  private static final Member SECOND = new Member("second", new HostPort("127.0.0.1", 2));
  private static final SegmentVersion VERSION =
      new SegmentVersion("a", 1, 0, 0, new ObjectDescriptor(1 << 20, 0, 0, 0, 1, 0, 127));

  private long nowNanos;
  private int readCount;
  private Runnable storeRead = () -> {};
  private final SlowPeerDetector detector =
      new SlowPeerDetector(
          _ -> {
            readCount++;
            storeRead.run();
          },
          Runnable::run,
          () -> nowNanos);

  @Test
  void bypassesOneSlowPeerAtATimeForPrefetches() {
    assertThat(delayFill(FIRST)).isCancelled();
    assertThat(detector.isBypassed(FIRST)).isTrue();

    assertThat(delayFill(SECOND)).isNotDone();
    assertThat(detector.isBypassed(SECOND)).isFalse();

    nowNanos += SlowPeerDetector.BYPASS_DURATION.toNanos();
    assertThat(detector.isBypassed(FIRST)).isFalse();
  }

  @Test
  void bypassesAPeerThatOutlastsThreeModeratelySlowReads() {
    storeRead = () -> nowNanos += SlowPeerDetector.SLOW_READ_DURATION.toNanos() / 2;

    assertThat(delayFill(FIRST)).isCancelled();
  }

  @ParameterizedTest
  @EnumSource(names = {"CHECK", "BATCH"})
  void bypassesASecondSlowPeerForAQuery(Priority priority) {
    assertThat(delayFill(FIRST)).isCancelled();
    assertThat(delayFill(SECOND)).isNotDone();

    assertThat(delayFill(SECOND, priority, SlowPeerDetector.MAX_QUERY_WAIT)).isCancelled();
    assertThat(detector.isBypassed(FIRST)).isTrue();
    assertThat(detector.isBypassed(SECOND)).isTrue();
  }

  @Test
  void waitsLongerForASecondSlowPeer() {
    assertThat(delayFill(FIRST)).isCancelled();
    nowNanos += 1_000_000_000;

    assertThat(delayFill(SECOND, Priority.CHECK, SlowPeerDetector.MAX_QUERY_WAIT.minusNanos(1)))
        .isNotDone();
  }

  @Test
  void reportsOnlyTheForwardedChecksThatWaitForASlowPeer() {
    var waitingReply = new CompletableFuture<Void>();
    detector.trackCheck(FIRST.address(), VERSION, waitingReply);
    nowNanos += SlowPeerDetector.SLOW_READ_DURATION.toNanos();
    var recentReply = new CompletableFuture<Void>();
    detector.trackCheck(FIRST.address(), VERSION, recentReply);

    detector.runMaintenance();

    assertThat(waitingReply).isCancelled();
    assertThat(recentReply).isNotDone();
    assertThat(detector.isBypassed(FIRST)).isTrue();
  }

  @Test
  void waitsForThePeerOnASlowStore() {
    storeRead = () -> nowNanos += SlowPeerDetector.SLOW_READ_DURATION.toNanos();

    assertThat(delayFill(FIRST)).isNotDone();
    detector.runMaintenance();
    assertThat(readCount).isOne();
  }

  @Test
  void waitsForThePeerOnAStoreThatAnswersOnlySomeReads() {
    storeRead =
        () -> {
          if (readCount > 1) {
            throw new StoreException(StoreException.Kind.THROTTLED, "injected failure");
          }
        };

    assertThat(delayFill(FIRST)).isNotDone();
  }

  private CompletableFuture<Void> delayFill(Member peer) {
    return delayFill(peer, Priority.PREFETCH, Duration.ofSeconds(1));
  }

  private CompletableFuture<Void> delayFill(Member peer, Priority priority, Duration delay) {
    var reply = new CompletableFuture<Void>();
    detector.trackFill(peer, VERSION, priority, reply);
    nowNanos += delay.toNanos();
    detector.runMaintenance();
    return reply;
  }
}
