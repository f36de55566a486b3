package io.roost.cache.peer;

import static io.roost.cache.peer.FillFleet.PAGES;
import static io.roost.cache.peer.FillFleet.VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.CorruptDataException;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.FillFleet.Reader;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerPageSourceTest {
  private static final SegmentRule THREE_BY_RANGE = new SegmentRule(true, 3);
  private static final int RETAINED_BYTES = 4 << 20;
  private static final PageRequest ALL_PAGES = new PageRequest(VERSION, PAGES, Priority.PREFETCH);
  private static final PageRequest SCAN = new PageRequest(VERSION, PAGES, Priority.SCAN);
  private static final DirectoryRequest DIRECTORY =
      new DirectoryRequest(VERSION, false, Priority.CHECK);
  private static final DirectoryRequest WHOLE_OBJECT =
      new DirectoryRequest(VERSION, true, Priority.CHECK);

  @RepeatedTest(6)
  void readersThatKeepNothingShareOneStoreRead(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    var fleet =
        new FillFleet(
            24, seed % 2 == 0 ? THREE_BY_RANGE : SegmentRule.ALL_READERS, RETAINED_BYTES, seed);
    RangeRequest request = List.<RangeRequest>of(ALL_PAGES, DIRECTORY, WHOLE_OBJECT).get(seed % 3);
    fleet.readers.forEach(reader -> reader.knowsVersion = false);

    List<CompletableFuture<FetchedRange>> results = new ArrayList<>();
    for (Reader reader : fleet.readers) {
      results.add(reader.source.readRange(request));
      fleet.runTasks(fleet.random.nextInt(40));
    }

    results.forEach(result -> fleet.assertResult(request, result));
    assertThat(fleet.storeBytes).isEqualTo(request.getLength());
    assertThat(fleet.readers)
        .allMatch(reader -> reader.cachedKeys.isEmpty() && !reader.hasDirectory);
    fleet.expireReads();
  }

  @Test
  void aStoreReadThatThrowsFailsAndIsNotShared() {
    var fleet = new FillFleet(1, THREE_BY_RANGE, RETAINED_BYTES, 1);
    Reader reader = fleet.readers.getFirst();
    reader.throwsOnStoreRead = true;
    assertThat(reader.source.readRange(ALL_PAGES)).isCompletedExceptionally();

    reader.throwsOnStoreRead = false;
    fleet.assertResult(ALL_PAGES, reader.source.readRange(ALL_PAGES));
    fleet.expireReads();
  }

  @Test
  void theFirstReplicaCachesWhatItReadsForAPeer() {
    var fleet = new FillFleet(6, THREE_BY_RANGE, 0, 1);
    Reader caller = fleet.readers.getFirst();
    caller.assignment =
        Assignment.of(1, FillFleet.createPlacement(fleet.readers.subList(1, 6), THREE_BY_RANGE));

    for (RangeRequest request : List.<RangeRequest>of(DIRECTORY, ALL_PAGES, DIRECTORY, ALL_PAGES)) {
      fleet.assertResult(request, caller.source.readRange(request));
      assertThat(fleet.openBufferBytes).isZero();
    }

    assertThat(fleet.storeBytes).isEqualTo(DIRECTORY.getLength() + ALL_PAGES.getLength());
  }

  @Test
  void theFillOfAPeersDiskAddsNothingToTheLoadersMemory() {
    var fleet = new FillFleet(6, THREE_BY_RANGE, RETAINED_BYTES, 1);

    fleet.readers.forEach(reader -> fleet.assertResult(SCAN, reader.source.readRange(SCAN)));

    assertThat(fleet.storeBytes).isEqualTo(SCAN.getLength());
    assertThat(fleet.readers).allMatch(reader -> reader.cachedKeys.isEmpty());
    fleet.expireReads();
  }

  @Test
  void adjacentPartitionsOfOneLoaderShareAStoreRead() {
    var fleet = new FillFleet(2, THREE_BY_RANGE, RETAINED_BYTES, 1);
    Reader caller = fleet.readers.getFirst();
    caller.assignment =
        Assignment.of(1, FillFleet.createPlacement(fleet.readers.subList(1, 2), THREE_BY_RANGE));

    fleet.assertResult(SCAN, caller.source.readRange(SCAN));

    assertThat(fleet.storeReadCount).isOne();
  }

  @Test
  void theFirstReplicaFillsItsDiskFromItsOwnMemory() {
    var fleet = new FillFleet(1, THREE_BY_RANGE, RETAINED_BYTES, 1);
    Reader reader = fleet.readers.getFirst();
    reader.cacheReplicatedPages();

    fleet.assertResult(SCAN, reader.source.readRange(SCAN));
    assertThat(fleet.storeBytes).isZero();
  }

  @Test
  void aJoiningReaderReadsNothingFromTheStore() {
    var fleet = new FillFleet(2, THREE_BY_RANGE, RETAINED_BYTES, 1);
    Reader former = fleet.readers.getFirst();
    Reader joiner = fleet.readers.getLast();
    former.cacheReplicatedPages();
    former.hasDirectory = true;
    joiner.assignment =
        new Assignment(
            1,
            FillFleet.createPlacement(List.of(former), THREE_BY_RANGE),
            joiner.assignment.target(),
            0);

    for (RangeRequest request : List.<RangeRequest>of(DIRECTORY, ALL_PAGES, WHOLE_OBJECT)) {
      fleet.assertResult(request, joiner.source.readRange(request));
    }

    assertThat(fleet.storeBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMovedSegmentIsNotReadFromTheStoreAgain(boolean wasByRange) {
    var fleet =
        new FillFleet(6, wasByRange ? THREE_BY_RANGE : SegmentRule.DEFAULT, RETAINED_BYTES, 1);
    Placement moved =
        FillFleet.createPlacement(fleet.readers, wasByRange ? SegmentRule.DEFAULT : THREE_BY_RANGE);
    for (Reader reader : fleet.readers) {
      reader.cacheReplicatedPages();
      reader.assignment = new Assignment(2, reader.assignment.serving(), moved, 0);
    }

    for (Reader reader : fleet.readers) {
      for (PageEntry page : PAGES) {
        if (!reader.hasPage(VERSION, page.firstKey())) {
          var request = new PageRequest(VERSION, List.of(page), Priority.PREFETCH);
          fleet.assertResult(request, reader.source.readRange(request));
        }
      }
    }

    assertThat(fleet.storeBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void callersThatLoseTheFirstReplicaShareItsSuccessorsRead(int lostCount) {
    var fleet = new FillFleet(12, SegmentRule.ALL_READERS, RETAINED_BYTES, 1);
    var placement =
        fleet
            .readers
            .getFirst()
            .assignment
            .target()
            .locateSegment(VERSION.segment(), VERSION.chooseLayout());
    var lostMembers =
        IntStream.range(0, lostCount)
            .mapToObj(rank -> placement.getTopology().getMember(placement.getChoice(0, rank)))
            .toList();
    fleet.readers.forEach(reader -> reader.isUnreachable = lostMembers.contains(reader.member));

    var results =
        fleet.readers.stream()
            .filter(reader -> !reader.isUnreachable)
            .map(reader -> reader.source.readRange(DIRECTORY))
            .toList();

    results.forEach(result -> fleet.assertResult(DIRECTORY, result));
    assertThat(fleet.storeBytes).isEqualTo(DIRECTORY.getLength());
  }

  @RepeatedTest(4)
  void readersThatStartOneAfterAnotherShareOneStoreRead(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    var fleet = new FillFleet(12, SegmentRule.ALL_READERS, RETAINED_BYTES, seed);
    List<Reader> arrivals = new ArrayList<>(fleet.readers);
    Collections.shuffle(arrivals, fleet.random);
    Placement saved = arrivals.getFirst().assignment.serving();

    List<Long> coldIncarnations = new ArrayList<>();
    for (Reader reader : arrivals) {
      coldIncarnations.add(reader.member.incarnation());
      reader.coldIncarnations = coldIncarnations;
      Topology topology =
          saved
              .topology()
              .withProcesses(member ->
                  coldIncarnations.contains(member.incarnation()) ? member : member.markAbsent());
      reader.assignment = Assignment.of(1, new Placement(topology, saved.rules()));
      fleet.assertResult(ALL_PAGES, reader.source.readRange(ALL_PAGES));
      reader.cacheReplicatedPages();
      fleet.expireReads();
    }

    assertThat(fleet.storeBytes).isEqualTo(ALL_PAGES.getLength());
  }

  @ParameterizedTest
  @CsvSource({"PREFETCH, true", "PREFETCH, false", "CHECK, true", "CHECK, false"})
  void aRefusedFillDoesNotBypassTheLoader(Priority priority, boolean lacksBuffer) {
    var fleet = new FillFleet(6, THREE_BY_RANGE, RETAINED_BYTES, 1);
    Reader reader = fleet.readers.getFirst();
    reader.assignment =
        Assignment.of(1, FillFleet.createPlacement(fleet.readers.subList(1, 6), THREE_BY_RANGE));
    reader.hasFreeBuffers = !lacksBuffer;
    fleet.readers.forEach(peer -> peer.isOverloaded = !lacksBuffer);

    var result = reader.source.readRange(new PageRequest(VERSION, PAGES, priority));
    fleet.expireReads();

    assertThat(RoostException.from(result.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(fleet.storeBytes).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.5, 2", "1, 1"})
  void aCheckWaitsForAPrefetchWithAsManyExpectedHits(double expectedHits, int expectedReadCount) {
    var fleet = new FillFleet(1, SegmentRule.DEFAULT, RETAINED_BYTES, 1);
    FillServer server = fleet.readers.getFirst().server;
    var prefetch = new PageRequest(VERSION, PAGES, Priority.PREFETCH, expectedHits);

    var _ = server.prepareBytes(prefetch, true);
    var _ = server.prepareBytes(new PageRequest(VERSION, PAGES, Priority.CHECK), true);

    assertThat(fleet.storeBytes).isEqualTo((long) expectedReadCount * prefetch.getLength());
  }

  @Test
  void aScanTakesCachedPagesFromPeersOnceItRequestsABuffer() {
    var fleet = new FillFleet(9, THREE_BY_RANGE, RETAINED_BYTES, 1);
    fleet.readers.forEach(Reader::cacheReplicatedPages);
    var bufferRequest = new CompletableFuture<Boolean>();

    var result =
        fleet
            .readers
            .getFirst()
            .source
            .readCachedPages(SCAN, bufferRequest, CompletableFuture::new);
    fleet.expireReads();
    bufferRequest.complete(true);

    fleet.assertResult(SCAN, result);
    assertThat(fleet.storeBytes).isZero();
  }

  @Test
  void aScanTakesPagesFromThePeersDisksWithoutCachingThem() {
    var fleet = new FillFleet(9, THREE_BY_RANGE, RETAINED_BYTES, 1);
    fleet.readers.forEach(reader -> reader.hasDisk = true);
    PeerPageSource source = fleet.readers.getFirst().source;

    fleet.assertResult(
        SCAN, source.readCachedPages(SCAN, CompletableFuture.allOf(), CompletableFuture::new));

    assertThat(fleet.openBufferBytes).isZero();
    assertThat(fleet.readers).allMatch(reader -> reader.cachedKeys.isEmpty());
  }

  @Test
  void aColdScanStartsItsOwnStoreReadBeforeItRequestsABuffer() {
    var fleet = new FillFleet(9, THREE_BY_RANGE, RETAINED_BYTES, 1);
    var storeRead = new CompletableFuture<FetchedRange>();

    var result =
        fleet
            .readers
            .getFirst()
            .source
            .readCachedPages(SCAN, new CompletableFuture<>(), () -> storeRead);
    fleet.expireReads();
    result.cancel(false);

    assertThat(storeRead).isCancelled();
    assertThat(fleet.storeBytes).isZero();
  }

  @Test
  void aRequestWithWrongEntriesFailsNoOtherRead() {
    var fleet = new FillFleet(1, SegmentRule.DEFAULT, RETAINED_BYTES, 1);
    Reader reader = fleet.readers.getFirst();
    PageEntry page = PAGES.getFirst();
    var wrongEntry =
        new PageEntry(
            page.firstKey(), page.lastKey(), page.offset(), page.length() + 8, page.checksum());
    var wrongRequest = new PageRequest(VERSION, List.of(wrongEntry), Priority.CHECK);

    CompletableFuture<Void> preparation = reader.server.prepareBytes(wrongRequest, true);
    fleet.assertResult(ALL_PAGES, reader.source.readRange(ALL_PAGES));

    assertThat(preparation).isCompletedExceptionally();
    fleet.expireReads();
    reader.cacheReplicatedPages();
    assertThatThrownBy(() ->
            reader.server.copyPrefix(
                wrongRequest, MemorySegment.ofArray(new byte[wrongEntry.length()])))
        .isInstanceOf(CorruptDataException.class);
  }

  @RepeatedTest(30)
  void faultsCancellationsAndDifferentAssignmentsChangeNoByteAndLeakNoBuffer(
      RepetitionInfo repetition) {
    var fleet =
        new FillFleet(6, THREE_BY_RANGE, RETAINED_BYTES / 16, repetition.getCurrentRepetition());
    SplittableRandom random = fleet.random;
    for (Reader reader : fleet.readers) {
      List<Reader> members =
          fleet.readers.stream()
              .filter(peer -> peer.equals(reader) || random.nextInt(3) > 0)
              .toList();
      reader.assignment =
          Assignment.of(
              1,
              FillFleet.createPlacement(
                  members, new SegmentRule(random.nextBoolean(), random.nextInt(1, 4))));
      reader.isUnreachable = random.nextInt(5) == 0;
      reader.corruptsReplies = random.nextInt(5) == 0;
      reader.knowsVersion = random.nextBoolean();
      reader.hasDirectory = random.nextBoolean();
      reader.hasDisk = random.nextBoolean();
      PAGES.forEach(page -> reader.cachedKeys.set(page.firstKey(), random.nextInt(4) > 0));
    }

    for (int i = 0; i < 10; i++) {
      int start = random.nextInt(PAGES.size());
      RangeRequest request =
          random.nextInt(4) == 0
              ? WHOLE_OBJECT
              : ALL_PAGES.slice(start, random.nextInt(start, PAGES.size()) + 1);
      var results =
          new ArrayList<>(
              fleet.readers.stream().map(reader -> reader.source.readRange(request)).toList());
      fleet.runTasks(random.nextInt(60));
      results.removeIf(result -> random.nextInt(3) == 0 && result.cancel(false));
      results.forEach(result -> fleet.assertResult(request, result));
    }

    fleet.expireReads();
  }
}
