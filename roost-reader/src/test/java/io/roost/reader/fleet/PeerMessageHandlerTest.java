package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.storage.store.InMemoryObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The store never confirms the sender, so every admitted message stays pending. */
final class PeerMessageHandlerTest {
  private static final Member SELF = new Member("self", new HostPort("localhost", 1), 1, "");
  private static final Member PEER = new Member("peer", new HostPort("localhost", 2), 2, "");

  private static final LoadReport FULL_LOAD =
      new LoadReport(
          IntStream.range(0, 3000)
              .mapToObj(index -> new SegmentLoad("tenant.audience-" + index, 1, 1))
              .toList(),
          Map.of());

  @Test
  void admitsAFullReportFromEachOf48ReadersAndThenStillReportsWithoutALoad() {
    try (var scheduler = new SystemScheduler()) {
      var store = new FleetStore(new InMemoryObjectStore(Instant::now), _ -> {}, _ -> {});
      var driver =
          new FleetDriver(new FleetSettings(SELF, 1 << 30, 50 << 20, 0.1), scheduler, null, store);

      assertThat(countAdmittedReports(driver, FULL_LOAD, 48)).isEqualTo(48);
      assertThat(countAdmittedReports(driver, FULL_LOAD, 48)).isLessThan(48);
      assertThat(countAdmittedReports(driver, LoadReport.OMITTED, 500)).isEqualTo(500);
    }
  }

  private static long countAdmittedReports(FleetDriver driver, LoadReport load, int reportCount) {
    var status = new MemberStatus(PEER, false, false, 1 << 30, 0, List.of());
    byte[] payload = new ReportMessage(status, load, List.of(), 0, List.of(), 1).encode();
    return Stream.<CompletableFuture<?>>generate(() -> driver.handlePeerMessage(payload))
        .limit(reportCount)
        .filter(reply -> !reply.isDone())
        .count();
  }
}
