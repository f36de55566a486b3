package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.check.CheckEngine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ForwardingTest {
  private static final int SEGMENT_COUNT = 16;
  private static final String PARITY =
      IntStream.range(0, SEGMENT_COUNT).mapToObj(bit -> "bit" + bit).collect(joining(" XOR "))
          + " XOR bit0 AND BUCKET(x, 0, 4999) XOR bit0 AND BUCKET(x, 5000, 9999) XOR bit0";

  @Test
  void sendsEachPeerOneRequestAndFailsOverWithAllItsOperands() {
    try (var fleet = new ReaderFleet()) {
      // The ids span all chunk keys, so the segments are placed by name, on different readers.
      int[] ids = IntStream.range(0, 1000).map(index -> index * 0x9E3779B9).toArray();
      for (int bit = 0; bit < SEGMENT_COUNT; bit++) {
        int mask = 1 << bit;
        fleet.publish("bit" + bit, IntStream.of(ids).filter(id -> (id & mask) != 0).toArray());
      }
      List<ReaderServer> readers =
          IntStream.range(0, 3).mapToObj(_ -> fleet.startReader()).toList();
      ReaderFleet.waitForMembers(readers);
      CheckEngine engine = readers.getFirst().getServices().checks();

      // A reader learns what a peer supports from its first connection.
      waitUntil(() -> {
        long requestCount = engine.getStatistics().peerRequestCount();
        assertParities(engine, ids);
        return engine.getStatistics().peerRequestCount() - requestCount <= 2;
      });
      assertParities(engine, ids[7]);
      assertThat(engine.getStatistics().forwardedCheckCount()).isPositive();

      readers.getLast().close();
      assertParities(engine, ids[8]);
      assertParities(engine, ids);
    }
  }

  /** The checks outnumber the tokens of the retry budget. */
  @Test
  void everyForwardedCheckOfACollectedVersionGetsItsError() {
    try (var fleet = new ReaderFleet()) {
      List<ReaderServer> readers = List.of(fleet.startReader(), fleet.startReader());
      ReaderFleet.waitForMembers(readers);
      String key =
          readers.getFirst().getServices().resolver().findLatestVersion("opted-out").getObjectKey();
      fleet.publish("opted-out", 1, 6, 12, -1);
      for (ReaderServer reader : readers) {
        waitUntil(
            () -> reader.getServices().resolver().findLatestVersion("opted-out").version() == 2);
      }
      fleet.store.delete(key);
      for (ReaderServer reader : readers) {
        CheckEngine engine = reader.getServices().checks();
        var context =
            RequestContext.of(Deadline.createUnlimited(System.nanoTime()), RequestClass.CHECK);
        for (int i = 0; i < 1200; i++) {
          Throwable failure =
              engine
                  .check(context, engine.prepare("opted-out@1"), 6)
                  .handle((_, thrown) -> thrown)
                  .join();
          assertThat(RoostException.from(failure).getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
        }
      }
    }
  }

  private static void assertParities(CheckEngine engine, int... ids) {
    var context =
        RequestContext.of(
            Deadline.createUnlimited(System.nanoTime()),
            ids.length > 1 ? RequestClass.BATCH : RequestClass.CHECK);
    boolean[] members = engine.check(context, engine.prepare(PARITY), ids).join().toBooleans();
    for (int i = 0; i < ids.length; i++) {
      assertThat(members[i]).isEqualTo(Integer.bitCount(ids[i] & 0xFFFF) % 2 == 1);
    }
  }
}
