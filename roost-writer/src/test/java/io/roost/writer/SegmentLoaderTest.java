package io.roost.writer;

import static io.roost.writer.input.TestInputs.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.SetDiff;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.TestInputs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class SegmentLoaderTest {
  private final ObjectStore store = new InMemoryObjectStore();
  @AutoClose private final Publisher publisher = new Publisher(store);
  private final SegmentLoader loader = new SegmentLoader(publisher, _ -> {});

  @BeforeEach
  void publishBase() {
    loader.publishSegment(createRequest(replaceWith("1 2 70000 4294967295")));
  }

  @Test
  void removalIsAppliedAfterAddition() throws IOException {
    loader.publishSegment(
        createRequest(new SegmentChange.Update(createSource("3 4"), createSource("1 4 9"))));

    assertThat(TestInputs.listIds(publisher.beginLoad("a", LoadOptions.DEFAULT).readBase()))
        .containsExactly(2, 3, 70000, Ids.MAX_ID);
  }

  @Test
  void aRepeatedUpdateSucceedsAfterItsBaseIsCollected() {
    VersionRecord original = publishWithLoadId(new SegmentChange.Update(createSource("3 4"), null));
    replaceAndCollectVersions();

    assertThat(publishWithLoadId(new SegmentChange.Update(createSource("4 3"), null)))
        .isEqualTo(original);
    assertFails(
        () -> publishWithLoadId(new SegmentChange.Update(createSource("3 5"), null)),
        ErrorCode.INVALID_ARGUMENT,
        "other content");
    assertFails(
        () -> publishWithLoadId(new SegmentChange.Update(null, createSource("3 4"))),
        ErrorCode.INVALID_ARGUMENT,
        "other content");
  }

  @Test
  void anUpdateSucceedsWhenAnOverlappingRepeatWinsOnANewerBase() {
    assertThat(publishDuringRepeat("3 4", "4 3").version()).isEqualTo(3);
  }

  @Test
  void anUpdateFailsWhenItsLoadIdWinsWithOtherIds() {
    assertFails(
        () -> publishDuringRepeat("3 4", "3 5"), ErrorCode.INVALID_ARGUMENT, "other content");
  }

  @Test
  void aRepeatedQueryLoadSucceedsAfterItsResultIsCollected() {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("query");
    VersionRecord original =
        publisher
            .beginLoad("a", options)
            .publishIds(
                IdSet.of(5), Map.of("query", "b OR c"), Map.of("source_versions", "b@1 c@1"));
    replaceAndCollectVersions();

    assertThat(
            loader.publishSegment(
                QueryLoad.createRequest(store, publisher, null, "a", "b OR c", options, 1L)))
        .isEqualTo(original);
  }

  @Test
  void aPreviewOfAUsedLoadIdHasTheOutcomeOfTheLoad() {
    publishWithLoadId(replaceWith("5 6"));
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("update");

    LoadPreview preview = previewChange(replaceWith("6 5"), options);
    assertThat(preview.diff()).isEqualTo(new SetDiff(0, 0));
    assertThat(preview.cardinality()).isEqualTo(2);
    for (var change :
        List.of(replaceWith("5"), new SegmentChange.Update(createSource("5 6"), null))) {
      assertFails(
          () -> previewChange(change, options), ErrorCode.INVALID_ARGUMENT, "other content");
    }
  }

  @Test
  void aPreviewOfAnUpdateChecksTheVersionsSinceItsStart() {
    LoadOptions options = LoadOptions.DEFAULT.withStartVersion(1L);
    publisher.addIds("a", IdSet.of(7), LoadOptions.DEFAULT);

    assertThat(previewChange(new SegmentChange.Update(null, createSource("1")), options).diff())
        .isEqualTo(new SetDiff(0, 1));
    assertFails(
        () -> previewChange(new SegmentChange.Update(null, createSource("7")), options),
        ErrorCode.CONFLICT,
        "addition of id 7");

    publisher.deleteSegment("a", LoadOptions.DEFAULT);
    publisher.publishSegment("a", IdSet.of(1));
    assertFails(
        () -> previewChange(new SegmentChange.Update(createSource("7"), null), options),
        ErrorCode.SEGMENT_NOT_FOUND,
        "was deleted");
  }

  @Test
  void aQueryOfTheGreatestLengthCanBeFrozen() {
    String query = "a" + " ".repeat(Expression.MAX_LENGTH - 5) + "OR a";

    VersionRecord record =
        loader.publishSegment(
            QueryLoad.createRequest(store, publisher, "b", query, LoadOptions.DEFAULT, null));

    assertThat(record.notes())
        .containsEntry("query", query)
        .containsEntry("source_versions", "a@1");
  }

  @Test
  void aDeletedPointerGivesNoStartVersion() {
    publisher.publishSegment("b", IdSet.of(1));
    store.delete(Pointer.getKey("a"));

    assertFails(
        () -> QueryLoad.createRequest(store, publisher, "a", "b", LoadOptions.DEFAULT, null),
        ErrorCode.CORRUPT_DATA,
        "pointers/a");
    assertFails(() -> publisher.readVersion("a"), ErrorCode.CORRUPT_DATA, "pointers/a");
  }

  /** Release f3adcc0 uploaded a segment's first object before it created the pointer. */
  @Test
  void aQueryLoadIgnoresAnAbandonedFirstUpload() {
    new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog();
    store.put(new ObjectKey("b", 1, 0, 7).format(), new byte[1], WriteCondition.NONE);

    VersionRecord record =
        loader.publishSegment(
            QueryLoad.createRequest(store, publisher, "b", "a", LoadOptions.DEFAULT, null));

    assertThat(record.getCardinality()).isEqualTo(4);
  }

  @Test
  void anUpdateNeedsIdsAndABase() {
    assertFails(
        () ->
            loader.publishSegment(createRequest(new SegmentChange.Update(createSource(""), null))),
        ErrorCode.GUARD_REFUSED,
        "--allow-empty");
    var update = new SegmentChange.Update(createSource("1"), null);
    assertFails(
        () -> loader.publishSegment(new LoadRequest("b", update, LoadOptions.DEFAULT, null)),
        ErrorCode.SEGMENT_NOT_FOUND,
        "--base 0");
    assertThat(
            loader
                .publishSegment(
                    new LoadRequest("b", update, LoadOptions.DEFAULT.withBaseVersion(0L), null))
                .version())
        .isEqualTo(1);
  }

  @Test
  void expectedRowsIncludeDuplicates() {
    assertFails(
        () ->
            loader.publishSegment(
                new LoadRequest("a", replaceWith("1 1 2"), LoadOptions.DEFAULT, 2L)),
        ErrorCode.GUARD_REFUSED,
        "has 3 rows");
    assertThat(
            loader
                .publishSegment(new LoadRequest("a", replaceWith("1 1 2"), LoadOptions.DEFAULT, 3L))
                .version())
        .isEqualTo(2);
  }

  @Test
  void aPreviewReportsTheDiffAndTheRefusalWithoutWriting() {
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0, Duration.ZERO));

    LoadPreview preview = loader.previewSegment(createRequest(replaceWith("2 3 200000")), false);

    assertThat(preview.diff()).isEqualTo(new SetDiff(2, 3));
    assertThat(preview.addedSample()).containsExactly(3L, 200000L);
    assertThat(preview.removedSample()).containsExactly(1L, 70000L, Ids.MAX_ID);
    assertThat(preview.refusal()).hasMessageContaining("would remove 3 of the 4 ids");
    assertThat(store.list("data/")).hasSize(1);
  }

  @Test
  void aPublishDuringTheReadConflictsWithARemovalButNotWithAnAddition() {
    IdSource source =
        listener -> {
          publisher.publishSegment("a", IdSet.of(5));
          return createSource("6").readIds(listener);
        };
    assertFails(
        () -> loader.publishSegment(createRequest(new SegmentChange.Update(null, source))),
        ErrorCode.CONFLICT,
        "base version 1");
    assertThat(loader.publishSegment(createRequest(new SegmentChange.Update(source, null))))
        .extracting(VersionRecord::version, VersionRecord::getCardinality)
        .containsExactly(4L, 2L);
  }

  @Test
  void aRemovalsConflictEndsAQueuedAttemptOfItsLoadId() {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("removal").withStartVersion(1L);
    var removal =
        new LoadRequest("a", new SegmentChange.Update(null, createSource("1")), options, null);
    publisher.addIds("a", IdSet.of(5), LoadOptions.DEFAULT);

    assertFails(() -> loader.publishSegment(removal), ErrorCode.CONFLICT, "base version 1");
    assertFails(() -> loader.publishQueued(removal), ErrorCode.CONFLICT, "was cancelled");
  }

  @Test
  void aWaitForMemoryTimesOutAndAnUpdateDoesNotWaitForALargeLoad() {
    var budget = new MemoryBudget(3L << 30, Duration.ZERO);
    try (var large = budget.createReservation();
        var second = budget.createReservation()) {
      large.addRows(1L << 30);
      second.reserveRewrite(publisher.beginLoad("a", LoadOptions.DEFAULT).getBaseData());
      assertFails(() -> second.addRows(1L << 30), ErrorCode.OVERLOADED, "bytes of memory");
    }
  }

  @Test
  void aLoadThatHasReadItsInputHoldsOnlyItsEstimate() {
    var budget = new MemoryBudget(3L << 30, Duration.ZERO);
    List<MemoryBudget.Reservation> reservations = new ArrayList<>();
    // The class of up to 32 MiB has 384 MiB, and a load that reads needs all 32.
    for (int count = 0; count < 36; count++) {
      reservations.add(budget.createReservation());
      reservations.getLast().addBuffers(9 << 20);
      reservations.getLast().releaseSurplus();
    }
    assertFails(
        () -> budget.createReservation().addBuffers(9 << 20), ErrorCode.OVERLOADED, "of memory");

    // Two grow within the class. Two find it full and move to the next one, which has two slots.
    reservations.subList(0, 4).forEach(reservation -> reservation.addBuffers(20 << 20));
    assertFails(() -> reservations.get(4).addBuffers(20 << 20), ErrorCode.OVERLOADED, "of memory");

    reservations.forEach(MemoryBudget.Reservation::close);
    for (int count = 0; count < 12; count++) {
      budget.createReservation().addBuffers(9 << 20);
    }
    assertFails(
        () -> budget.createReservation().addBuffers(9 << 20), ErrorCode.OVERLOADED, "of memory");
  }

  @Test
  void aDenseUpdateIsChargedByItsRows() {
    var nonWaiting = new SegmentLoader(publisher, _ -> {}, Duration.ZERO);
    Function<Runnable, LoadRequest> createAddition =
        duringRead ->
            createRequest(
                new SegmentChange.Update(
                    listener -> {
                      IntStream.range(0, 500).forEach(_ -> listener.addChunk(65_536));
                      duringRead.run();
                      return createSource("3").readIds(listener);
                    },
                    null));
    Runnable second = () -> nonWaiting.publishSegment(createAddition.apply(() -> {}));

    assertFails(
        () -> nonWaiting.publishSegment(createAddition.apply(second)),
        ErrorCode.OVERLOADED,
        "of memory");
  }

  @Test
  void denseReplacementsOverlapTheirCommits() {
    // By its rows, each would need a class that admits one load, and time out.
    var nestedCount = new AtomicInteger();
    var nested = new AtomicReference<Runnable>();
    try (var stalling =
        new Publisher(
            new InterceptingObjectStore(store) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                if (operation == Operation.PUT
                    && key.startsWith(ObjectKey.PREFIX)
                    && nestedCount.get() < 4) {
                  nested.get().run();
                }
                return request.get();
              }
            })) {
      var nonWaiting = new SegmentLoader(stalling, _ -> {}, Duration.ZERO);
      var ids = new RoaringBitmap();
      ids.add(0L, 30_000_000L);
      var content = ByteBuffer.allocate(ids.serializedSizeInBytes());
      ids.serialize(content);
      IdSource source =
          listener ->
              InputReader.readInputs(
                  List.of(Input.ofStream("ids", new ByteArrayInputStream(content.array()))),
                  InputOptions.parse("roaring", null),
                  listener);
      nested.set(() ->
          nonWaiting.publishSegment(
              new LoadRequest(
                  "dense-" + nestedCount.incrementAndGet(),
                  new SegmentChange.Replace(source),
                  LoadOptions.DEFAULT,
                  null)));
      nested.get().run();
    }

    assertThat(publisher.readPointer("dense-4").getVersion()).isOne();
  }

  @Test
  void aDryRunNeedsAStartVersionIfItsLoadDoes() {
    publisher.addIds("a", IdSet.of(5), LoadOptions.DEFAULT);
    LoadOptions named = LoadOptions.DEFAULT.withLoadId("x");
    var removal = new SegmentChange.Update(null, createSource("5"));

    for (LoadRequest request :
        List.of(
            new LoadRequest("a", removal, named, null),
            new LoadRequest("a", replaceWith("1"), named.withAllowRemovals(true), null))) {
      assertFails(
          () -> loader.previewSegment(request, false),
          ErrorCode.PRECONDITION_REQUIRED,
          "--start-version");
      assertFails(
          () -> loader.publishSegment(request), ErrorCode.PRECONDITION_REQUIRED, "--start-version");
    }
    assertThat(previewChange(removal, named.withStartVersion(2L)).refusal()).isNull();
  }

  @Test
  void aWaitInTheQueueTimesOut() {
    var queues = new SegmentQueues(publisher, Duration.ZERO);
    Supplier<VersionRecord> load = () -> publisher.publishSegment("a", IdSet.of(5));

    assertFails(
        () -> queues.runLoad("a", () -> queues.runLoad("a", load)),
        ErrorCode.OVERLOADED,
        "earlier loads of a");
    assertThat(queues.runLoad("a", load).version()).isEqualTo(2);
  }

  @Test
  void aQueryRequiresTheCurrentVersionOfUnpinnedOperands() {
    publisher.publishSegment("a", IdSet.of(5));
    publisher.publishSegment("2", IdSet.of(5));
    publisher.publishSegment("a-b", IdSet.of(5));
    publisher.publishSegment("a-b", IdSet.of(6));

    assertThat(
            QueryLoad.requireCurrentVersions(
                new MetadataReader(store), Expression.parse("(a or 2) AND a@>=1 EXCLUDING a-b@1")))
        .isEqualTo("(a@>=2 or 2@>=1) AND a@>=2 EXCLUDING a-b@1");
  }

  @Test
  void aLargeLoadWaitsForMemoryButASmallOneDoesNot() throws InterruptedException {
    var budget = new MemoryBudget(3L << 30, Duration.ofHours(1));
    Thread waiting;
    try (var large = budget.createReservation();
        var small = budget.createReservation()) {
      large.addRows(1L << 30);
      waiting = Thread.startVirtualThread(() -> budget.createReservation().addBuffers(1L << 29));
      small.addRows(100_000);
      assertThat(waiting.join(Duration.ofMillis(100))).isFalse();
    }
    assertThat(waiting.join(Duration.ofMinutes(1))).isTrue();
  }

  private LoadPreview previewChange(SegmentChange change, LoadOptions options) {
    return loader.previewSegment(new LoadRequest("a", change, options, null), true);
  }

  private VersionRecord publishWithLoadId(SegmentChange change) {
    return loader.publishSegment(
        new LoadRequest("a", change, LoadOptions.DEFAULT.withLoadId("update"), null));
  }

  /** While the first update reads its input, the base is replaced and a second update wins. */
  private VersionRecord publishDuringRepeat(String firstIds, String secondIds) {
    IdSource source =
        listener -> {
          publisher.publishSegment("a", IdSet.of(9));
          publishWithLoadId(new SegmentChange.Update(createSource(secondIds), null));
          return createSource(firstIds).readIds(listener);
        };
    return publishWithLoadId(new SegmentChange.Update(source, null));
  }

  private void replaceAndCollectVersions() {
    var replaced = store.list(ObjectKey.PREFIX);
    publisher.publishSegment("a", IdSet.of(9), LoadOptions.DEFAULT.withAllowRemovals(true));
    replaced.forEach(object -> store.delete(object.key()));
  }

  private static LoadRequest createRequest(SegmentChange change) {
    return new LoadRequest("a", change, LoadOptions.DEFAULT, null);
  }

  private static SegmentChange replaceWith(String ids) {
    return new SegmentChange.Replace(createSource(ids));
  }

  private static IdSource createSource(String ids) {
    return TestInputs.createSource(ids.replace(' ', '\n').getBytes(UTF_8), "text", null);
  }
}
