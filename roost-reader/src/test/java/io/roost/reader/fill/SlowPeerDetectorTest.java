package io.roost.reader.fill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.storage.store.StoreException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SlowPeerDetectorTest {
  private static final Member FIRST = new Member("first", new HostPort("127.0.0.1", 1));
  private static final Member SECOND = new Member("second", new HostPort("127.0.0.1", 2));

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
  void bypassesOneSlowPeerAtATimeWhileTheStoreIsFast() {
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

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureBypassesASecondSlowPeer() {
    assertThat(delayFill(FIRST)).isCancelled();

    assertThatThrownBy(() -> assertThat(delayFill(SECOND)).isCancelled())
        .isInstanceOf(AssertionError.class);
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
    var reply = new CompletableFuture<Void>();
    detector.trackFill(peer, "data/object", reply);
    nowNanos += 1_000_000_000;
    detector.runMaintenance();
    return reply;
  }
}
