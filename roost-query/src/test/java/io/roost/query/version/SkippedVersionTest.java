package io.roost.query.version;

import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.StoreRetrier;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Resolves constraints on a segment that was restored to version 2 and then published again. */
class SkippedVersionTest {
  private final ResolverFixture fixture = new ResolverFixture();
  private long floor;

  @BeforeEach
  void publishAfterRestore() {
    fixture.publishIds("vip", 1);
    fixture.publishIds("vip", 2);
    floor =
        new RestoreGuard(fixture.store, StoreRetrier.NONE)
            .finishRestore(true, StorageEnvironment.SYSTEM)
            .orElseThrow();
    fixture.publishIds("vip", 3);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(floor);
  }

  @Test
  void refusesEveryConstraintOnASkippedNumber() {
    for (long version : List.of(3L, 4L, floor - 1)) {
      assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> fixture.pollAndResolve("vip@>=" + version));
      assertFailsWith(ErrorCode.VERSION_NOT_FOUND, () -> fixture.pollAndResolve("vip@" + version));
      fixture.pollAndResolve("vip");
      assertFailsWith(
          ErrorCode.VERSION_EXPIRED,
          () -> fixture.resolveExpression("vip", RequestedVersions.atLeast(version)));
    }
  }

  @Test
  void latestFindsAnUnpolledSegmentThatStartsAtTheFloor() {
    fixture.publishIds("new", 1);

    assertThat(fixture.resolveExpression("new@latest", RequestedVersions.NONE).getVersionNumber(0))
        .isEqualTo(floor);
  }

  @Test
  void minimumOfOneIsRefusedIfTheRestoreLostTheWholeSegment() {
    var restored = new ResolverFixture();
    restored.publishIds("vip", 1);
    Runnable restore = restored.createBackup("");
    restored.publishIds("lost", 7);
    restore.run();
    long restoredFloor =
        new RestoreGuard(restored.store, StoreRetrier.NONE)
            .finishRestore(true, StorageEnvironment.SYSTEM)
            .orElseThrow();
    var restarted = new ResolverFixture(restored.store, Long.MAX_VALUE);
    restarted.millis = restored.millis;
    restarted.publishIds("lost", 8);
    assertThat(restarted.pollAndResolve("lost").version()).isEqualTo(restoredFloor);

    assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> restarted.pollAndResolve("lost@>=1"));
  }

  @Test
  void lastSeenVersionDoesNotHideASkippedMinimum() {
    assertFailsWith(
        ErrorCode.VERSION_EXPIRED,
        () -> fixture.resolveExpression("vip@>=3", RequestedVersions.atLeast(floor)));
    assertFailsWith(
        ErrorCode.VERSION_EXPIRED,
        () -> fixture.resolveExpression("vip@>=" + floor, RequestedVersions.atLeast(3)));
    assertThat(
            fixture
                .resolveExpression("vip@>=2", RequestedVersions.atLeast(floor))
                .getVersion(0)
                .version())
        .isEqualTo(floor);
  }

  @Test
  void secondMinimumDoesNotHideASkippedOne() {
    String valid = "vip@>=2 OR vip@>=" + floor;
    assertThat(fixture.pollAndResolve(valid).version()).isEqualTo(floor);

    assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> fixture.pollAndResolve(valid + " OR vip@>=3"));
    assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> fixture.pollAndResolve("vip@>=3 OR " + valid));
  }

  @Test
  void lowerMinimumIsNotResolvedAgainstATombstoneBeforeTheHigherOne() {
    fixture.pollAndResolve("vip@>=2");
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    fixture.resolver.pollCatalog();
    fixture.publishIds("vip", 4);

    ResolvedVersions resolved =
        fixture.resolveExpression("vip@>=2", RequestedVersions.atLeast(floor + 2));

    assertThat(resolved.getVersion(0).version()).isEqualTo(floor + 2);
  }

  @Test
  void readsTheStoreOnceForAVersionThatTheCopyHad() {
    assertThat(fixture.pollAndResolve("vip@>=2").version()).isEqualTo(floor);
    long readCount = fixture.countRequests("pointers/");

    assertThat(fixture.pollAndResolve("vip@>=2").version()).isEqualTo(floor);
    assertThat(fixture.pollAndResolve("vip@>=" + floor).version()).isEqualTo(floor);
    assertThat(fixture.pollAndResolve("vip@2").version()).isEqualTo(2);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(readCount);
  }
}
