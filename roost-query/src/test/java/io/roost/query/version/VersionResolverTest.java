package io.roost.query.version;

import static io.roost.protocol.ErrorCode.INTERNAL;
import static io.roost.protocol.ErrorCode.INVALID_ARGUMENT;
import static io.roost.protocol.ErrorCode.OVERLOADED;
import static io.roost.protocol.ErrorCode.SEGMENT_NOT_FOUND;
import static io.roost.protocol.ErrorCode.STORE_UNAVAILABLE;
import static io.roost.protocol.ErrorCode.VERSION_NOT_FOUND;
import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Expression;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogWitness;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VersionResolverTest {
  /** A pointer read misses version 2 only if it finds this record absent too. */
  private static final String SECOND_RECORD_KEY = VersionRecord.getKey("vip", 2);

  private ResolverFixture fixture = new ResolverFixture();
  private VersionResolver resolver = fixture.resolver;

  @BeforeEach
  void publishFirstVersion() {
    publishAndPoll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void minimumVersionResolvesAfterAFailedRead(boolean isDeliveredByPoll) {
    var lossy = new ResolverFixture();
    lossy.publishIds("vip", 1);
    lossy.resolver.pollCatalog();
    lossy.publishIds("vip", 1, 2);
    var resolution = lossy.resolver.resolve(Expression.parse("vip@>=2"), RequestedVersions.NONE);
    if (isDeliveredByPoll) {
      lossy.resolver.pollCatalog();
    }

    lossy.isStoreDown = true;
    lossy.pendingReads.remove().run();
    assertThat(resolution.isDone()).isEqualTo(isDeliveredByPoll);
    lossy.isStoreDown = false;
    lossy.runPendingReads();

    assertThat(resolution.resultNow().getVersion(0).version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsNoMissingSegmentAfterAWaitThatEndsInAnOutage(boolean isOutage) {
    fixture.publishIds("vip", 2);
    var resolution = startResolution("unknown@>=1 OR vip@>=2");
    fixture.pendingReads.remove().run();
    assertThat(resolution).isNotDone();

    fixture.advanceMillis(isOutage ? 2000 : 0);
    fixture.runPendingReads();

    assertThat(resolution.exceptionNow())
        .hasFieldOrPropertyWithValue("code", isOutage ? STORE_UNAVAILABLE : SEGMENT_NOT_FOUND);
  }

  @Test
  void reportsNoMissingVersionAfterAWaitThatEndsInAnOutage() {
    var resolution = startResolution("vip@>=2 OR unknown@>=1");
    fixture.pendingReads.remove().run();
    assertThat(resolution).isNotDone();

    fixture.advanceMillis(2000);
    fixture.runPendingReads();

    assertThat(resolution.exceptionNow()).hasFieldOrPropertyWithValue("code", STORE_UNAVAILABLE);
  }

  @Test
  void switchesARarelyUsedSegmentAtTheNextPoll() {
    assertThat(resolveVersion("vip")).isEqualTo(1);
    publishAndPoll();
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(fixture.countRequests("pointers/")).isZero();
  }

  @ParameterizedTest(name = "monotonic {0} ms, wall clock {1} ms")
  @CsvSource({"2000, 2000", "0, 2000", "2000, -3600000"})
  void refusesEveryReadOnceEitherClockShowsTwoSeconds(long monotonicMillis, long wallMillis) {
    List<String> expressions = List.of("vip", "vip@1", "vip@>=1");
    expressions.forEach(this::resolveVersion);
    fixture.isStoreDown = true;
    fixture.nanos += monotonicMillis * 1_000_000;
    fixture.millis += wallMillis;
    resolver.pollCatalog();

    expressions.forEach(text -> assertFailsWith(STORE_UNAVAILABLE, () -> resolveVersion(text)));
    assertThat(
            assertFailsWith(STORE_UNAVAILABLE, () -> resolveVersion("unknown"))
                .getRetryAfterMillis())
        .isPositive();
    assertFailsWith(STORE_UNAVAILABLE, () -> resolver.listSegments("", "", 1));
    assertThat(resolver.isReady()).isFalse();

    fixture.isStoreDown = false;
    resolver.pollCatalog();
    assertThat(resolveVersion("vip")).isEqualTo(1);
  }

  @Test
  void countsFreshnessFromWhenThePollWasSent() {
    fixture.responseDelay = this::publishAndWaitTwoSeconds;
    resolver.pollCatalog();
    assertFailsWith(STORE_UNAVAILABLE, () -> resolveVersion("vip"));
  }

  @Test
  void aSlowWitnessDoesNotKeepAStaleCatalogStale() {
    fixture.delayedKeyPrefix = CatalogWitness.KEY;
    fixture.responseDelay = this::publishAndWaitTwoSeconds;

    advanceAndPoll(2000);

    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(fixture.countRequests("pointers/")).isZero();
  }

  @Test
  void countsFreshnessFromWhenThePointerReadWasSent() {
    fixture.delayedKeyPrefix = SECOND_RECORD_KEY;
    fixture.store.delete(CatalogHead.KEY);
    advanceAndPoll(2000);
    List<CompletableFuture<ResolvedVersions>> lateRequests = new ArrayList<>();
    fixture.responseDelay =
        () -> {
          publishAndWaitTwoSeconds();
          fixture.store.delete(CatalogHead.KEY);
          resolver.pollCatalog();
          lateRequests.add(startResolution("vip"));
        };
    assertThat(resolveVersion("vip")).isEqualTo(1);
    assertThat(lateRequests.getFirst().join().getVersionNumber(0)).isEqualTo(2);
  }

  @Test
  void defersTheSwitchOfAHotSegmentWithoutExtendingItForLaterVersions() {
    List<Long> announcedVersions = new ArrayList<>();
    fixture.listener = entry -> announcedVersions.add(entry.version());
    deferSecondVersion();
    fixture.advanceMillis(1200);
    publishAndPoll();
    assertThat(resolveVersion("vip")).isEqualTo(1);
    assertThat(announcedVersions).containsExactly(2L, 3L);

    // Version 2 is served until 1,700 ms after the poll that showed it and lacked version 3.
    fixture.advanceMillis(100);
    assertThat(resolveVersion("vip")).isEqualTo(2);
    fixture.advanceMillis(399);
    assertThat(resolveVersion("vip")).isEqualTo(2);
    fixture.advanceMillis(1);
    assertThat(resolveVersion("vip")).isEqualTo(3);
  }

  @Test
  void preparedVersionIsServedOnceEveryReaderHasHadTimeToPollIt() {
    deferSecondVersion();
    SegmentVersion second = resolver.findLatestVersion("vip");
    publishAndPoll();
    resolver.reportPreparedVersion(second);
    fixture.advanceMillis(499);
    resolver.reportPreparedVersion(second);
    assertThat(resolveVersion("vip")).isEqualTo(1);

    fixture.advanceMillis(1);
    assertThat(resolveVersion("vip")).isEqualTo(2);
  }

  @Test
  void lastSeenVersionEndsADeferralForEveryExpression() {
    deferSecondVersion();
    assertThat(resolveVersion("vip OR vip", RequestedVersions.atLeast(1))).isEqualTo(1);
    assertThat(resolveVersion("vip OR vip", RequestedVersions.atLeast(2))).isEqualTo(2);
    assertThat(resolveVersion("vip")).isEqualTo(2);
  }

  @Test
  void exactVersionsDoNotMoveTheCurrentVersionOrReadTheStore() {
    deferSecondVersion();
    assertThat(resolveVersion("vip", RequestedVersions.exactly(2))).isEqualTo(2);
    assertThat(resolveVersion("vip")).isEqualTo(1);
    advanceAndPoll(1500);
    assertThat(resolveVersion("vip", RequestedVersions.exactly(1))).isEqualTo(1);
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(fixture.countRequests("pointers/")).isZero();
  }

  @Test
  void neverMovesBackwardWhenTheWallClockDoes() {
    deferSecondVersion();
    fixture.millis += 1400;
    assertThat(resolveVersion("vip OR vip")).isEqualTo(2);
    fixture.millis -= 1400;
    assertThat(resolveVersion("vip")).isEqualTo(2);
  }

  @Test
  void appliesADeletionAtOnceAndNamesItsVersion() {
    deferSecondVersion();
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    resolver.pollCatalog();
    assertThat(assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion("vip")).getVersions())
        .isEqualTo(Map.of("vip", 3L));
    assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion("vip@3"));
    assertThat(resolveVersion("vip@2")).isEqualTo(2);
    assertThat(resolver.listSegments("", "", 10)).isEmpty();
  }

  @Test
  void sharesOnePointerReadAmongRequestsForAnUnseenVersion() {
    fixture.publishIds("vip", 2);
    var requests = List.of(startResolution("vip@>=2"), startResolution("vip@2"));
    fixture.runPendingReads();
    assertThat(requests).allMatch(request -> request.join().getVersionNumber(0) == 2);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(1);
  }

  @Test
  void doesNotDenyAVersionOnAReadSentBeforeTheRequestArrived() {
    fixture.delayedKeyPrefix = SECOND_RECORD_KEY;
    List<CompletableFuture<ResolvedVersions>> lateRequests = new ArrayList<>();
    Runnable publishAndRequest =
        () -> {
          fixture.publishIds("vip", 2);
          lateRequests.add(startResolution("vip@>=2"));
        };
    // The record is read beside the pointer, and again to verify that pointer.
    fixture.responseDelay = () -> fixture.responseDelay = publishAndRequest;
    assertFailsWith(VERSION_NOT_FOUND, () -> resolveVersion("vip@>=2"));
    assertThat(lateRequests.getFirst().join().getVersionNumber(0)).isEqualTo(2);
  }

  @Test
  void resolvesAPinnedVersionBeyondTheShortHistoryOnce() {
    for (int cardinality = 2; cardinality <= 20; cardinality++) {
      fixture.publishIds("vip", IntStream.range(0, cardinality).toArray());
    }
    var request = startResolution("vip@3");
    fixture.runPendingReads();
    assertThat(request.join().getVersion(0).object().cardinality()).isEqualTo(3);
    long historyReadCount = fixture.countRequests("history/");
    assertThat(resolveVersion("vip@3")).isEqualTo(3);
    assertThat(fixture.countRequests("history/")).isEqualTo(historyReadCount).isEqualTo(4);
    assertFailsWith(VERSION_NOT_FOUND, () -> resolveVersion("vip@21"));
  }

  @Test
  void refusesExactVersionsThatContradictTheExpression() {
    assertFailsWith(INVALID_ARGUMENT, () -> resolveVersion("vip@1", RequestedVersions.exactly(2)));
    assertFailsWith(
        INVALID_ARGUMENT, () -> resolveVersion("vip@>=2", RequestedVersions.exactly(1)));
    assertFailsWith(INVALID_ARGUMENT, () -> resolveVersion("vip", RequestedVersions.exactly(-1)));
  }

  @Test
  void answersUnknownNamesWithoutTheStore() {
    assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion("vip OR misspelt"));
    assertThat(fixture.countRequests("pointers/")).isZero();
  }

  @Test
  void limitsThePointerReadRateUnderAFloodOfFutureVersions() {
    long startMillis = fixture.millis;
    for (int i = 0; i < 101; i++) {
      assertFailsWith(VERSION_NOT_FOUND, () -> resolveVersion("vip@>=999999"));
      resolver.pollCatalog();
    }
    assertThat(fixture.millis - startMillis)
        .as("20 reads a second for one name")
        .isGreaterThanOrEqualTo(5000);

    startMillis = fixture.millis;
    for (int i = 0; i < 1100; i++) {
      String text = "name" + i + "@>=999999";
      assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion(text));
      resolver.pollCatalog();
    }
    assertThat(fixture.millis - startMillis)
        .as("200 reads a second in all")
        .isGreaterThanOrEqualTo(5000);
  }

  @Test
  void boundsPendingPointerReadsAndKeepsServing() {
    for (int i = 0; i < 1000; i++) {
      var _ = startResolution("name" + i + "@>=999999");
    }
    assertThat(fixture.pendingReads).hasSizeLessThan(400);
    assertFailsWith(OVERLOADED, () -> startResolution("other@>=999999").getNow(null));
    assertThat(startResolution("vip")).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "corrupt", "rebuilding"})
  void readsPointersWhileTheHeadIsUnusable(String headState) {
    assertThat(resolveVersion("vip")).isEqualTo(1);
    fixture.publishIds("vip", 2);
    switch (headState) {
      case "missing" -> fixture.store.delete(CatalogHead.KEY);
      case "corrupt" -> fixture.store.put(CatalogHead.KEY, new byte[40], WriteCondition.NONE);
      default ->
          fixture.store.put(
              CatalogHead.KEY, CatalogHead.createRebuilding(7, 0).encode(), WriteCondition.NONE);
    }
    advanceAndPoll(1000);
    advanceAndPoll(1000);

    assertThat(resolver.isReady()).isTrue();
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(1);
    assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion("unknown"));

    fixture.catalog.rebuildCatalog();
    fixture.publishIds("vip", 3);
    advanceAndPoll(2000);
    assertThat(resolveVersion("vip")).isEqualTo(3);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(2);
  }

  @Test
  void catchesUpAfterAPauseAcrossACompaction() {
    assertThat(resolveVersion("vip")).isEqualTo(1);
    fixture.publishIds("vip", 2);
    for (int i = 0; i < 400; i++) {
      fixture.publishIds("other" + i, i);
      fixture.advanceMillis(1000);
    }
    fixture.catalog.writeSnapshot(new MetadataReader(fixture.store).readHead().orElseThrow());

    assertFailsWith(STORE_UNAVAILABLE, () -> resolveVersion("vip"));
    resolver.pollCatalog();
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertThat(resolver.getStatistics().segmentCount()).isEqualTo(401);
    assertThat(fixture.countRequests("catalog/snapshots/")).isEqualTo(2);
  }

  @Test
  void ignoresAnOlderHeadFromAnOverlappingPoll() {
    fixture.publishIds("vip", 2);
    fixture.responseDelay =
        () -> {
          fixture.advanceMillis(200);
          publishAndPoll();
        };
    resolver.pollCatalog();
    assertThat(resolveVersion("vip")).isEqualTo(3);
    assertThat(fixture.countRequests("catalog/snapshots/")).isEqualTo(1);
  }

  @Test
  void distinguishesAnEmptyBucketFromALostHead() {
    ResolverFixture other = new ResolverFixture();
    other.resolver.pollCatalog();
    assertThat(other.resolver.listSegments("", "", 10)).isEmpty();

    other.publishIds("vip", 1);
    other.store.delete(CatalogHead.KEY);
    other.advanceMillis(2000);
    other.resolver.pollCatalog();
    CompletableFuture<SegmentVersion> request = other.resolver.resolveSegment("vip");
    other.runPendingReads();
    assertThat(request.join().version()).isEqualTo(1);
  }

  @Test
  void readsPointersForSegmentsBeyondTheCatalogBudget() {
    fixture = new ResolverFixture(1);
    resolver = fixture.resolver;
    fixture.publishIds("first", 1);
    publishAndPoll();
    assertThat(resolveVersion("first")).isEqualTo(1);
    assertThat(fixture.countRequests("pointers/")).isZero();
    assertThat(resolveVersion("vip")).isEqualTo(1);
    assertThat(resolveVersion("vip")).isEqualTo(1);
    assertThat(fixture.countRequests("pointers/")).isEqualTo(1);

    publishAndPoll();
    advanceAndPoll(2000);
    assertThat(resolveVersion("vip")).isEqualTo(2);
    assertFailsWith(SEGMENT_NOT_FOUND, () -> resolveVersion("unknown"));
    assertThat(assertFailsWith(INTERNAL, () -> resolver.listSegments("", "", 10)))
        .hasMessageContaining("--memory-limit");
  }

  /** Publishes version 2 of a hot segment, 400 ms after the last poll that lacked it. */
  private void deferSecondVersion() {
    resolver.deferSwitches("vip"::equals);
    fixture.advanceMillis(400);
    publishAndPoll();
    assertThat(resolveVersion("vip")).isEqualTo(1);
  }

  private void publishAndPoll() {
    fixture.publishIds("vip", 1);
    resolver.pollCatalog();
  }

  private void publishAndWaitTwoSeconds() {
    fixture.publishIds("vip", 2);
    fixture.advanceMillis(2000);
  }

  private void advanceAndPoll(long elapsedMillis) {
    fixture.advanceMillis(elapsedMillis);
    resolver.pollCatalog();
  }

  private CompletableFuture<ResolvedVersions> startResolution(String text) {
    return resolver.resolve(Expression.parse(text), RequestedVersions.NONE);
  }

  private long resolveVersion(String text) {
    return resolveVersion(text, RequestedVersions.NONE);
  }

  private long resolveVersion(String text, RequestedVersions requested) {
    return fixture.resolveExpression(text, requested).getVersionNumber(0);
  }

  @Test
  void latestQueriesDoNotStarveAQueryForAMissingVersion() {
    startLatestQueries();
    var missing = startResolution("vip@999");
    for (int i = 0; i < 3 && !missing.isDone(); i++) {
      fixture.pendingReads.remove().run();
    }
    assertFailsWith(VERSION_NOT_FOUND, () -> missing.getNow(null));
  }

  /** Starts the next pointer read of {@code vip} for {@code @latest} whenever one ends. */
  private void startLatestQueries() {
    fixture.requestListener =
        key -> {
          if (key.startsWith("pointers/")) {
            // This joins the running read too late, and so needs the next one.
            var _ = startResolution("vip@latest");
          }
        };
    var _ = startResolution("vip@latest");
  }
}
