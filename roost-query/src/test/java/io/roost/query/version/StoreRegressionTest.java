package io.roost.query.version;

import static io.roost.protocol.ErrorCode.CORRUPT_DATA;
import static io.roost.protocol.ErrorCode.VERSION_NOT_FOUND;
import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store goes backward under a running reader. The backup holds version 1 of each segment. */
class StoreRegressionTest {
  private static final RequestedVersions EXACTLY_SECOND = RequestedVersions.exactly(2);

  private final ResolverFixture fixture = new ResolverFixture();
  private Runnable restoreBucket;

  @BeforeEach
  void createBackup() {
    fixture.publishIds("vip", 1);
    fixture.publishIds("other", 1);
    fixture.resolver.pollCatalog();
    restoreBucket = fixture.createBackup("");
  }

  @Test
  void refusesOnlyTheSegmentsThatWentBackward() {
    fixture.publishIds("added", 1);
    serveSecondVersion();
    restoreBucket.run();

    assertRefused("went backward in the store, from version 2 to 1");
    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("added"));
    assertThat(resolveOperand("other").version()).isOne();
    assertThat(fixture.countRequests(Pointer.PREFIX)).isEqualTo(2);
    assertThat(fixture.resolver.getStatistics().regressionCount()).isEqualTo(2);
  }

  @Test
  void newReaderDoesNotTakeABucketWithoutHeadAndPointersForEmpty() {
    List.of(CatalogHead.KEY, Pointer.getKey("vip"), Pointer.getKey("other"))
        .forEach(fixture.store::delete);
    ResolverFixture started = new ResolverFixture(fixture.store, Long.MAX_VALUE);

    assertFailsWith(CORRUPT_DATA, () -> started.pollAndResolve("vip"));
  }

  @Test
  void firstUploadOfAnEarlierReleaseIsNoRegression() {
    fixture.store.put(new ObjectKey("added", 1, 0, 7).format(), new byte[1], WriteCondition.NONE);

    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> fixture.pollAndResolve("added@>=1"));
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> fixture.pollAndResolve("added"));
    assertThat(fixture.resolver.getStatistics().regressionCount()).isZero();
  }

  @Test
  void refusesAnUnpolledNumberThatALoadReusedOnARestoredPointer() {
    Runnable restorePointer = fixture.createBackup(Pointer.getKey("vip"));
    Load load = fixture.publisher.beginLoad("vip", LoadOptions.DEFAULT);
    fixture.publishIds("vip", 2);
    restorePointer.run();
    assertFailsWith(ErrorCode.OUTCOME_UNKNOWN, () -> load.publishIds(IdSet.of(3)));

    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("vip@>=2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReusedNumberUntilAHigherOneIsPublished(boolean isHeadMissing) {
    serveSecondVersion();
    restoreBucket.run();
    fixture.publishIds("vip", 3);
    if (isHeadMissing) {
      fixture.store.delete(CatalogHead.KEY);
    }
    assertRefused("version 2 of segment vip names two objects");

    fixture.publishIds("vip", 4);
    assertServesStoredVersions(3);
  }

  @Test
  void forgetsLostVersionsWhenTheStoreHasAlreadyPassedThem() {
    serveSecondVersion();
    restoreBucket.run();
    fixture.publishIds("vip", 3);
    fixture.publishIds("vip", 4);
    assertServesStoredVersions(3);
  }

  @Test
  void refusesANumberThatWasATombstone() {
    fixture.publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    fixture.resolver.pollCatalog();
    restoreBucket.run();
    fixture.publishIds("vip", 3);
    assertRefused("a tombstone earlier");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsALostVersionThatNoPollHadShown(boolean isQueriedMeanwhile) {
    fixture.publishIds("vip", 2);
    assertThat(resolveOperand("vip@>=2").version()).isEqualTo(2);
    restoreBucket.run();
    if (isQueriedMeanwhile) {
      assertRefused("went backward");
    }
    fixture.publishIds("vip", 3);
    fixture.publishIds("vip", 4);
    assertServesStoredVersions(3);
  }

  @Test
  void refusesARestoredPointerUntilItsLatestContentIsBack() {
    Runnable restoreOldPointer = fixture.createBackup(Pointer.PREFIX);
    serveSecondVersion();
    Runnable restoreLatestPointer = fixture.createBackup(Pointer.PREFIX);
    restoreOldPointer.run();
    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("vip@>=3"));
    assertRefused("went backward");

    restoreLatestPointer.run();
    assertServesStoredVersions(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPointerBehindItsHistoryWhileTheHeadIsMissing(boolean isNewSegment) {
    String segment = isNewSegment ? "added" : "vip";
    Runnable restorePointers = fixture.createBackup(Pointer.PREFIX);
    fixture.publishIds(segment, 2);
    restorePointers.run();
    fixture.store.delete(CatalogHead.KEY);
    assertFailsWith(CORRUPT_DATA, () -> fixture.pollAndResolve(segment));
  }

  @Test
  void doesNotDenyAnAcknowledgedVersionThatARestoredPointerLacks() {
    Runnable restorePointers = fixture.createBackup(Pointer.PREFIX);
    fixture.publishIds("vip", 2);
    restorePointers.run();
    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("vip@>=2"));
  }

  @Test
  void readsOnlyTheRecordOfANewVersionAndSoNeedsThePollAsItsProof() {
    fixture.publishIds("vip", 2);
    Runnable restorePointers = fixture.createBackup(Pointer.PREFIX);
    fixture.publishIds("vip", 3);
    restorePointers.run();
    fixture.store.delete(CatalogHead.KEY);
    fixture.advanceMillis(1000);
    assertThat(resolveOperand("vip@>=2").version()).isEqualTo(2);
    assertThat(fixture.countRequests("history/")).isOne();

    fixture.advanceMillis(1000);
    fixture.resolver.pollCatalog();
    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("vip"));
  }

  @Test
  void pointerResponseThatAPollOvertakesIsNoRegression() {
    fixture.responseDelay =
        () -> {
          fixture.publishIds("vip", 2);
          fixture.resolver.pollCatalog();
        };
    assertFailsWith(VERSION_NOT_FOUND, () -> resolveOperand("vip@>=3"));
    assertThat(resolveOperand("vip").version()).isEqualTo(2);
  }

  @Test
  void unannouncedVersionIsNoRegression() {
    List<Runnable> undoAnnouncement =
        List.of(fixture.createBackup(CatalogHead.KEY), fixture.createBackup(HeadGuard.KEY));
    serveSecondVersion();
    undoAnnouncement.forEach(Runnable::run);
    assertServesStoredVersions(2);

    fixture.catalog.announceEntries(
        List.of(new MetadataReader(fixture.store).readPointer("vip").toCatalogEntry()));
    long pointerReadCount = fixture.countRequests(Pointer.PREFIX);
    assertServesStoredVersions(2);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isEqualTo(pointerReadCount);
  }

  private void serveSecondVersion() {
    fixture.publishIds("vip", 2);
    assertServesStoredVersions(2);
  }

  private void assertServesStoredVersions(long expectedVersion) {
    var metadata = new MetadataReader(fixture.store);
    Pointer pointer = metadata.readPointer("vip").pointer();
    assertThat(pointer.getVersion()).isEqualTo(expectedVersion);
    SegmentVersion second = metadata.readRecord(pointer, 2).data();
    assertThat(fixture.pollAndResolve("vip@2")).isEqualTo(second);
    assertThat(fixture.resolveExpression("vip", EXACTLY_SECOND).getVersion(0)).isEqualTo(second);
    assertThat(resolveOperand("vip")).isEqualTo(pointer.getData());
  }

  private void assertRefused(String expectedMessage) {
    assertThat(assertFailsWith(CORRUPT_DATA, () -> fixture.pollAndResolve("vip")))
        .hasMessageContaining(expectedMessage);
    assertFailsWith(CORRUPT_DATA, () -> resolveOperand("vip@2"));
    assertFailsWith(CORRUPT_DATA, () -> fixture.resolveExpression("vip", EXACTLY_SECOND));
  }

  private SegmentVersion resolveOperand(String operand) {
    return fixture.resolveExpression(operand, RequestedVersions.NONE).getVersion(0);
  }
}
