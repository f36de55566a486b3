package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.reader.ReaderFleet.waitForMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.Deadline;
import io.roost.protocol.HostPort;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.query.check.CheckEngine;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.fleet.SavedRates;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After the first checks, no request reaches these readers, so only the fleet can fill a cache. */
@Timeout(180)
final class HandoverTest {
  private static final List<String> SEGMENTS =
      IntStream.range(0, 60).mapToObj(i -> "s" + i).toList();
  private static final int MEMBER_ID = 7;

  @AutoClose private final ReaderFleet fleet = new ReaderFleet();
  private final List<ReaderServer> readers = new ArrayList<>();

  @BeforeEach
  void startWarmFleet() throws InterruptedException {
    SEGMENTS.forEach(segment -> fleet.publish(segment, MEMBER_ID));
    for (String id : List.of("a", "b", "c")) {
      readers.add(createReader(id));
    }
    waitForMembers(readers);
    for (int round = 0; round < 20; round++) {
      readers.forEach(HandoverTest::checkServedSegments);
      Thread.sleep(10);
    }
  }

  @Test
  void rollingRestartCausesNoMiss() throws Exception {
    for (ReaderServer reader : List.copyOf(readers)) {
      var drain =
          new FutureTask<>(() -> {
            reader.drain();
            return reader;
          });
      Thread.startVirtualThread(drain);
      readers.remove(reader);
      waitForMembers(readers);
      assertThat(listUncachedSegments()).as("after a drain").isEmpty();
      drain.get().close();

      readers.add(createReader(reader.getFleet().getSelf().id()));
      waitForMembers(readers);
      assertThat(listUncachedSegments()).as("after a join").isEmpty();
    }
  }

  @Test
  void survivorsLoadTheDataOfACrashedReaderWithoutTraffic() {
    // Survivors cannot know of checks that the crashed reader had not reported.
    waitUntil(() -> SavedRates.readSegments(fleet.store).containsAll(SEGMENTS));
    for (boolean isPlanner : List.of(false, true)) {
      ReaderServer crashed =
          readers.stream()
              .filter(reader -> reader.getFleet().isPlanner() == isPlanner)
              .findFirst()
              .orElseThrow();
      crashed.close();
      readers.remove(crashed);
      waitForMembers(readers);
      waitUntil(() -> listUncachedSegments().isEmpty());
    }
  }

  @Test
  void restartedFleetLoadsItsSharesDuringTheWarmUpWhichAQueryEnds() {
    waitUntil(() -> SavedRates.readSegments(fleet.store).containsAll(SEGMENTS));
    readers.forEach(ReaderServer::close);
    readers.clear();
    fleet.warmUp = new CompletableFuture<>();
    List.of("a", "b", "c").forEach(id -> readers.add(createReader(id)));

    waitForMembers(readers);
    waitUntil(() -> listUncachedSegments().isEmpty());
    assertThat(readers).noneMatch(ReaderServer::isReady);
    assertThat(fleet.warmUp).isNotDone();

    checkServedSegments(readers.getFirst());
    assertThat(fleet.warmUp).isDone();
    waitUntil(() -> readers.stream().allMatch(ReaderServer::isReady));
  }

  private ReaderServer createReader(String id) {
    return fleet.createReader(
        new ReaderSettings(
            new HostPort("127.0.0.1", 0),
            null,
            id,
            "",
            ReaderFleet.MEMORY,
            1,
            new ConnectionOptions("", null),
            null));
  }

  /** Loads segments on their replicas alone, whatever the timing of peer requests. */
  private static void checkServedSegments(ReaderServer reader) {
    CheckEngine checks = reader.getServices().checks();
    for (SegmentVersion version : listServedVersions(reader)) {
      var expression = checks.prepare(version.segment());
      int[] ids = {MEMBER_ID};
      assertThat(
              checks
                  .check(
                      RequestContext.of(
                          Deadline.createUnlimited(System.nanoTime()), RequestClass.BATCH),
                      expression,
                      RequestedVersions.NONE,
                      ids,
                      false)
                  .join()
                  .toBooleans())
          .containsExactly(true);
    }
  }

  /** Returns the segments on which a check would miss. It counts no probe. */
  private List<String> listUncachedSegments() {
    return readers.stream()
        .flatMap(reader ->
            listServedVersions(reader).stream()
                .filter(version -> !reader.getServices().cache().hasPage(version, 0)))
        .map(SegmentVersion::segment)
        .toList();
  }

  /** Returns the versions whose checks go to {@code reader}. */
  private static List<SegmentVersion> listServedVersions(ReaderServer reader) {
    var serving =
        new LocalAssignment(
            Assignment.of(0, reader.getFleet().getAssignment().getAssignment().serving()),
            reader.getFleet().getSelf());
    List<SegmentVersion> versions =
        SEGMENTS.stream()
            .map(reader.getServices().resolver()::findLatestVersion)
            .filter(version ->
                serving.getRoles(version.segment(), version.chooseLayout()).getRole(0, 0)
                    == Role.REPLICA)
            .toList();
    assertThat(versions).isNotEmpty();
    return versions;
  }
}
