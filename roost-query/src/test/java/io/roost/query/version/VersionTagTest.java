package io.roost.query.version;

import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resolves tagged versions and {@code @latest}, also after restores that reuse version numbers. */
class VersionTagTest {
  private final ResolverFixture fixture = new ResolverFixture();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, Pointer.MAX_HISTORY_LENGTH + 2})
  void restartedReaderRefusesALostVersionWhoseNumberWasReused(int publishCount) {
    SegmentVersion kept = publishAndResolve(1);
    Runnable restore = fixture.createBackup("");
    SegmentVersion lost = publishAndResolve(2);
    restore.run();
    publishVersions(publishCount);
    ResolverFixture restarted = restartReader();

    assertThat(restarted.pollAndResolve("vip@>=2").version()).isEqualTo(1 + publishCount);
    assertRefused(restarted, lost);
    assertThat(restarted.pollAndResolve("vip@>=" + toTagged(kept)).version())
        .isEqualTo(1 + publishCount);
    assertThat(restarted.pollAndResolve("vip@" + toTagged(kept))).isEqualTo(kept);
  }

  @Test
  void runningReaderForgetsTheAncestorsOfALostHistory() {
    publishAndResolve(1);
    Runnable restore = fixture.createBackup("");
    SegmentVersion lost = publishAndResolve(2);
    publishAndResolve(3);
    assertThat(fixture.pollAndResolve("vip@>=" + toTagged(lost)).version()).isEqualTo(3);
    restore.run();
    publishVersions(4);

    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(5);
    assertRefused(fixture, lost);
  }

  @Test
  void runningReaderForgetsALostVersionThatItsCatalogNeverHad() {
    publishAndResolve(1);
    Runnable restore = fixture.createBackup("");
    publishVersions(2);
    SegmentVersion lost = resolveOperand("vip@2");
    assertThat(resolveOperand("vip@>=" + toTagged(lost)).version()).isEqualTo(3);
    restore.run();
    publishVersions(4);

    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(5);
    assertRefused(fixture, lost);
  }

  @Test
  void savedTombstoneRequiresADeletionAndOutlivesTheNextPublish() {
    publishAndResolve(1);
    Runnable restore = fixture.createBackup("");
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    String operand = "vip@>=" + new TaggedVersion(2, TaggedVersion.TOMBSTONE_TAG);
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> fixture.pollAndResolve(operand));
    publishVersions(1);
    assertThat(fixture.pollAndResolve(operand).version()).isEqualTo(3);

    restore.run();
    publishVersions(2);

    assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> restartReader().pollAndResolve(operand));
  }

  @Test
  void neitherATombstoneNorAHigherPinHidesALostLastSeenVersion() {
    publishAndResolve(1);
    Runnable restore = fixture.createBackup("");
    SegmentVersion lost = publishAndResolve(2);
    restore.run();
    publishVersions(2);
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    ResolverFixture restarted = restartReader();

    for (String operand : List.of("vip", "vip@3", "vip@latest")) {
      assertFailsWith(
          ErrorCode.VERSION_EXPIRED, () -> restarted.resolveExpression(operand, toLastSeen(lost)));
    }
  }

  @Test
  void versionsThatPollsDeliveredNeedNoReadAndReuseTheResolution() {
    SegmentVersion first = publishAndResolve(1);
    var prepared = new PreparedExpression(Expression.parse("vip"));
    SegmentVersion seen = first;
    for (int index = 0; index < 300; index++) {
      publishVersions(1);
      fixture.resolver.pollCatalog();
      ResolvedVersions resolved = fixture.resolver.tryResolve(prepared, toLastSeen(seen));
      assertThat(resolved).isNotNull();
      assertThat(fixture.resolver.tryResolve(prepared, toLastSeen(first))).isSameAs(resolved);
      seen = resolved.getVersion(0);
    }

    assertThat(seen.version()).isEqualTo(301);
    assertThat(fixture.countRequests("pointers/") + fixture.countRequests("history/")).isZero();
  }

  @Test
  void restartedReaderReadsTheEvidenceForAnOldVersionOnce() {
    SegmentVersion first = publishAndResolve(1);
    publishVersions(Pointer.MAX_HISTORY_LENGTH);
    ResolverFixture restarted = restartReader();

    for (int index = 0; index < 5; index++) {
      restarted.pollAndResolve("vip@>=" + toTagged(first));
      restarted.pollAndResolve("vip@>=" + toTagged(first));
      publishVersions(1);
    }

    assertThat(restarted.countRequests("pointers/")).isEqualTo(1);
    assertThat(restarted.countRequests("history/")).isEqualTo(1);
  }

  @Test
  void ancestorCacheKeepsAnEntryInUseWithinItsBound() {
    var cache = new AncestorCache(32 << 10);
    var used = new TaggedVersion(1, 7);
    cache.add("vip", used, 2, true);
    for (int number = 2; number < 100_000; number++) {
      cache.add("vip", new TaggedVersion(number, number), number, true);
      if (number % 100 == 0) {
        assertThat(cache.containsConfirmed("vip", 1, 7, number)).isTrue();
        cache.add("vip", used, number, true);
      }
    }

    assertThat(cache.containsConfirmed("vip", 2, 2, 100_000)).isFalse();
    assertThat(cache.containsConfirmed("vip", 99_000, 99_000, 100_000)).isTrue();
    assertThat(cache.containsConfirmed("vip", 99_000, 7, 100_000)).isFalse();
  }

  @Test
  void latestIgnoresAReadThatWasSentBeforeTheRequestArrived() {
    publishAndResolve(1);
    Expression expression = Expression.parse("vip@latest");
    var earlier = fixture.resolver.resolve(expression, RequestedVersions.NONE);
    var later = new ArrayList<CompletableFuture<ResolvedVersions>>();
    fixture.delayedKeyPrefix = "pointers/";
    fixture.responseDelay =
        () -> {
          publishVersions(1);
          for (int index = 0; index < 32; index++) {
            later.add(fixture.resolver.resolve(expression, RequestedVersions.NONE));
          }
        };

    fixture.runPendingReads();

    assertThat(earlier.join().getVersionNumber(0)).isEqualTo(1);
    assertThat(later).hasSize(32).allMatch(result -> result.join().getVersionNumber(0) == 2);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(2);
  }

  @Test
  void latestRefusesAPointerThatWasPutBackSinceTheLastPoll() {
    publishAndResolve(1);
    byte[] pointer = fixture.store.get(Pointer.getKey("vip")).orElseThrow().content();
    publishVersions(1);
    fixture.store.put(Pointer.getKey("vip"), pointer, WriteCondition.NONE);

    assertFailsWith(ErrorCode.CORRUPT_DATA, () -> resolveOperand("vip@latest"));
  }

  @Test
  void latestEndsADeferralAndReportsADeletion() {
    fixture.resolver.deferSwitches(_ -> true);
    publishAndResolve(1);
    publishVersions(1);
    fixture.resolver.pollCatalog();
    assertThat(resolveOperand("vip").version()).isEqualTo(1);

    assertThat(resolveOperand("vip@latest").version()).isEqualTo(2);
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> resolveOperand("vip@latest"));
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> resolveOperand("unknown@latest"));
  }

  private static void assertRefused(ResolverFixture reader, SegmentVersion lost) {
    for (String operand : List.of("vip@>=" + toTagged(lost), "vip@" + toTagged(lost))) {
      assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> reader.pollAndResolve(operand));
    }
    reader.pollAndResolve("vip");
    assertFailsWith(
        ErrorCode.VERSION_EXPIRED, () -> reader.resolveExpression("vip", toLastSeen(lost)));
  }

  private ResolverFixture restartReader() {
    var restarted = new ResolverFixture(fixture.store, Long.MAX_VALUE);
    restarted.resolver.pollCatalog();
    return restarted;
  }

  private SegmentVersion resolveOperand(String operand) {
    return fixture.resolveExpression(operand, RequestedVersions.NONE).getVersion(0);
  }

  private SegmentVersion publishAndResolve(int id) {
    fixture.publishIds("vip", id);
    return fixture.pollAndResolve("vip");
  }

  private void publishVersions(int count) {
    for (int index = 0; index < count; index++) {
      fixture.publishIds("vip", 100 + index);
    }
  }

  private static RequestedVersions toLastSeen(SegmentVersion version) {
    return RequestedVersions.atLeast(version.version()).withTags(version.nonce());
  }

  private static TaggedVersion toTagged(SegmentVersion version) {
    return new TaggedVersion(version.version(), version.nonce());
  }
}
