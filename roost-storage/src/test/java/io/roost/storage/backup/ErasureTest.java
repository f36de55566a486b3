package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs the same loads with two ids. After the update retention, every key of the two stores, and of
 * the stores that their next backups restore, must have the same bytes: then none can tell the id.
 */
class ErasureTest {
  private static final int ID = 0x1234_5678;

  /** One of the 2^24 ids whose summary is that of {@link #ID}. */
  private static final int OTHER_ID =
      IntStream.range(ID + 1, ID + 10_000)
          .filter(id -> summarizeId(id).equals(summarizeId(ID)))
          .findFirst()
          .orElseThrow();

  @Test
  void noKeyTellsTheIdOfAnUpdate() {
    assertThat(listDifferingKeys(true)).isEmpty();
  }

  /** A known issue: each version's record has the checksum of its whole object. */
  @Test
  void expectedFailureNoKeyTellsTheIdByWhichTwoVersionsDiffer() {
    List<String> keys = listDifferingKeys(false);

    assertThatThrownBy(() -> assertThat(keys).isEmpty()).hasMessageContaining("history/list/");
  }

  private static List<String> listDifferingKeys(boolean isMember) {
    Map<String, String> first = new Scenario().runLoads(ID, isMember);
    Map<String, String> second = new Scenario().runLoads(OTHER_ID, isMember);
    return Stream.concat(first.keySet().stream(), second.keySet().stream())
        .distinct()
        .filter(key -> !key.endsWith("guard/restore-id")) // It is random.
        .filter(key -> !Objects.equals(first.get(key), second.get(key)))
        .toList();
  }

  private static String summarizeId(int id) {
    return IdUpdate.of(IdSet.of(id), null).summary();
  }

  private static final class Scenario extends BackupFixture {
    /** Returns all content by key. With {@code isMember}, no version differs by {@code id}. */
    Map<String, String> runLoads(int id, boolean isMember) {
      IdSet ids = IdSet.of(id);
      publisher.publishSegment("list", isMember ? IdSet.of(1, ID, OTHER_ID) : IdSet.of(1));
      collector.collectGarbage();
      publisher.addIds("list", ids, createOptions("single"));
      PendingUpdate removal = beginUpdate("combined-removal", IdUpdate.of(null, ids));
      UpdateBatch batch = publisher.createBatch(removal);
      assertThat(batch.tryAdd(beginUpdate("combined-addition", IdUpdate.of(ids, null)))).isTrue();
      batch.publishUpdates(() -> {});
      assertThat(removal.awaitResult().version()).isEqualTo(3);
      // Collections write the index and the load keys of 256 versions.
      IntStream.range(0, 270)
          .forEach(_ -> publisher.addIds("list", IdSet.of(1), LoadOptions.DEFAULT));
      publisher.updatePolicy("list", policy -> policy.withChanges(0.0, null, null, null, null));
      PendingUpdate refused = beginUpdate("refused", IdUpdate.of(null, ids));
      publisher.createBatch(refused).publishUpdates(() -> {});
      assertFails(ErrorCode.GUARD_REFUSED, refused::awaitResult);
      publisher.publishSegment(
          "list", IdSet.of(1, ID, OTHER_ID), LoadOptions.DEFAULT.withAllowRemovals(true));
      var stalled =
          new Publisher(
              stallFirstPut("pointers/", () -> publisher.cancelLoad("list", "cancelled")),
              environment);
      assertFails(
          ErrorCode.CONFLICT, () -> stalled.addIds("list", ids, createOptions("cancelled")));
      runCollections(2);
      createBackup();

      time.sleep(Duration.ofDays(91));
      runCollections(2);
      createBackup();

      Map<String, String> contents = new TreeMap<>();
      readContents(store, "", contents);
      readContents(restoreAndVerify(location), "restored ", contents);
      assertThat(contents.keySet())
          .anyMatch(key -> key.contains("/additions/"))
          .anyMatch(key -> key.contains("/aborts/"));
      return contents;
    }

    private static void readContents(
        ObjectStore source, String prefix, Map<String, String> contents) {
      for (ObjectSummary object : source.list("")) {
        contents.put(
            prefix + object.key(),
            HexFormat.of().formatHex(source.get(object.key()).orElseThrow().content()));
      }
    }

    private PendingUpdate beginUpdate(String loadId, IdUpdate change) {
      PendingUpdate update = publisher.beginUpdate("list", createOptions(loadId));
      update.setChange(change);
      return update;
    }

    private static LoadOptions createOptions(String loadId) {
      return LoadOptions.DEFAULT.withLoadId(loadId);
    }
  }
}
