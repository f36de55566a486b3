package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Java client's split batches on two readers, of which one learns of each version first. */
@Timeout(180)
class SplitBatchFleetTest {
  private static final String EXPRESSION = "wide AND flag";

  /** 128 pairs of ids, evenly spaced over the id space. */
  private static final long[] IDS =
      LongStream.range(0, 256).map(index -> ((index / 2) << 25) + index % 2 * 64).toArray();

  @AutoClose private final ReaderFleet fleet = new ReaderFleet();

  @Test
  void answersEveryIdFromTheReportedVersionWhileVersionsChange() {
    // 32 MiB, which is several partitions.
    fleet.publish(
        "wide",
        IntStream.range(0, 1 << 24).map(index -> ((index / 2) << 9) + index % 2 * 64).toArray());
    publishFlag(1);
    List<ReaderServer> readers = List.of(fleet.startReader(), fleet.startReader());
    ReaderFleet.waitForMembers(readers);
    Set<HostPort> called = ConcurrentHashMap.newKeySet();
    try (var client =
        RoostClient.builder(readers.getFirst().getAddress().toString())
            .setCheckTimeout(Duration.ofMinutes(1))
            .setAttemptListener((reader, _) -> called.add(reader))
            .connect()) {
      waitUntil(() -> {
        called.clear();
        assertAnswers(client.containsEach(EXPRESSION, IDS));
        return called.size() == 2;
      });
      for (int version = 2; version <= 9; version++) {
        publishFlag(version);
        revealLatestVersion(readers.get(version % 2));
        assertAnswers(client.containsEach(EXPRESSION, IDS));
      }

      fleet.delete("flag");
      waitUntil(() -> {
        try {
          assertAnswers(client.containsEach(EXPRESSION, IDS));
          return false;
        } catch (RoostException error) {
          assertThat(error.getCode()).isEqualTo(ErrorCode.SEGMENT_NOT_FOUND);
          return true;
        }
      });
    }
  }

  /** Each version holds the ids that its predecessor lacks. */
  private void publishFlag(int version) {
    fleet.publish(
        "flag",
        IntStream.range(0, IDS.length)
            .filter(index -> index % 2 == version % 2)
            .map(index -> (int) IDS[index])
            .toArray());
  }

  /** A count of one segment is answered from the catalog, so it tells no peer. */
  private static void revealLatestVersion(ReaderServer reader) {
    try (var direct =
        RoostClient.builder(reader.getAddress().toString()).setOwnerRouting(false).connect()) {
      direct.count("flag@latest");
    }
  }

  private static void assertAnswers(QueryResult<boolean[]> result) {
    boolean[] expected = new boolean[IDS.length];
    for (int index = 0; index < expected.length; index++) {
      expected[index] = index % 2 == result.getVersion("flag") % 2;
    }
    assertThat(result.getValue()).isEqualTo(expected);
  }
}
