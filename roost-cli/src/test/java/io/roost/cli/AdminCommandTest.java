package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminCommandTest {
  private static final String STORE_URL = "s3://bucket/prefix";

  @TempDir Path directory;
  @AutoClose TestStore server;
  @AutoClose ObjectStore store;
  private SegmentVersion current;

  @BeforeEach
  void publishTwoVersions() {
    server = TestStore.start(directory);
    store =
        StoreLocation.parse(STORE_URL, server.getEndpoint().toString())
            .withCredentials("client", "secret")
            .open();
    try (Publisher publisher = new Publisher(store)) {
      publisher.publishSegment("vip", IdSet.of(1), LoadOptions.DEFAULT.withSource("line\nbreak"));
      current = publisher.publishSegment("vip", IdSet.of(1, 2)).data();
    }
  }

  @Test
  void rollbackAndDeleteAppearInHistoryAndList() {
    assertThat(runCommand(0, "rollback vip 1 --json").strip().replaceAll("[0-9a-f]{16}", "TAG"))
        .isEqualTo("{\"segment\":\"vip\",\"version\":3,\"version_tag\":\"TAG\",\"cardinality\":1}");
    assertThat(runCommand(3, "delete vip --base 2")).contains("conflict");
    assertThat(runCommand(0, "list")).contains("vip\t3\t1\t");
    runCommand(0, "delete vip --load-id cleanup --note ticket=42");

    assertThat(runCommand(0, "list")).isEmpty();
    assertThat(runCommand(0, "list --include-deleted")).contains("vip\t4\t0\t0\ttrue");
    assertThat(runCommand(0, "history vip"))
        .hasLineCount(5)
        .contains("4\tdeleted", "cleanup", "ticket=42", "rollback_of=1", "line break");
  }

  @Test
  void historyOfAnIdSaysWhereItsRecordStarts() {
    assertThat(runCommand(0, "history vip --id 4294967295"))
        .contains("version\tpublished_at\taction", "\treplace\t", "starts at version 1");
    assertThat(runCommand(0, "history vip --id 7 --json --limit 1"))
        .startsWith("{\"first_version\":1,\"history\":[{\"version\":2,");
    assertThat(runCommand(2, "history vip --id 4294967296")).contains("--id");
  }

  @Test
  void policySetsTheLifetimes() {
    assertThat(runCommand(0, "policy vip")).contains("\t7776000\t0");
    assertThat(runCommand(0, "policy vip --update-retention 0s --expire-after 7d"))
        .contains("\t0\t604800");
    assertThat(runCommand(2, "policy vip --expire-after 3651d")).contains("3650 days");
  }

  @Test
  void policyRefusesARemovalUnlessOverridden() {
    runCommand(0, "policy vip --max-removed-share 0");
    assertThat(runCommand(0, "policy vip --retention 7d")).contains("vip\t0.0\t604800");

    assertThat(runCommand(4, "rollback vip 1")).contains("remove 1 of the 2 ids");
    runCommand(0, "rollback vip 1 --override-policy");
  }

  @Test
  void policyChangeOfAnotherRevisionIsAConflict() {
    runCommand(0, "policy vip --revision 0 --retention 7d");

    assertThat(runCommand(3, "policy vip --revision 0 --retention 1d")).contains("revision 1");
  }

  @Test
  void cancelSettlesALoad() {
    assertThat(runCommand(0, "cancel vip x --json")).contains("\"cancelled\":true");
    assertThat(runCommand(3, "delete vip --load-id x")).contains("cancelled");

    runCommand(0, "delete vip --load-id y");
    assertThat(runCommand(0, "cancel vip y --json")).contains("\"cancelled\":false,\"version\":3");
  }

  @Test
  void gcDeletesOnceAMarkIsOldByEveryClock() {
    assertThat(runCommand(0, "gc")).contains("start_retention");
    StoreSettings advancedClock =
        StoreSettings.UNLIMITED.withClockOffset(Duration.ofMinutes(16).toMillis());
    server.getControl().setSettings(advancedClock);
    assertThat(runCommand(0, "gc")).doesNotContain("delete_expired_version");
    server.getControl().setSettings(StoreSettings.UNLIMITED);
    String markKey = new RetentionMark("vip", 2).getKey();
    RetentionMark.StartTime start =
        RetentionMark.decodeTime(markKey, store.get(markKey).orElseThrow().content());
    var earlier =
        new RetentionMark.StartTime(
            Instant.EPOCH,
            start.clockId(),
            start.monotonicNanos() - Duration.ofMinutes(16).toNanos());
    store.put(markKey, RetentionMark.encodeTime(markKey, earlier), WriteCondition.NONE);
    server.getControl().setSettings(advancedClock);

    assertThat(runCommand(0, "gc --dry-run")).contains("delete_expired_version");
    assertThat(runCommand(0, "gc")).contains("delete_expired_version");
    assertThat(runCommand(1, "rollback vip 1")).contains("version_expired");
  }

  @Test
  void verifyFailsOnAnEmptyPrefixEvenAfterARebuild() {
    store.list("").forEach(object -> store.delete(object.key()));

    assertThat(runCommand(1, "verify")).contains(STORE_URL, "has no segments");
    runCommand(0, "rebuild-catalog");
    assertThat(runCommand(1, "verify")).contains("has no segments");
  }

  @Test
  void verifyReportsAMissingHeadAndAMissingObject() {
    store.delete(CatalogHead.KEY);
    assertThat(runCommand(0, "verify")).contains("warning:");
    runCommand(0, "rebuild-catalog");
    assertThat(runCommand(0, "verify")).doesNotContain("warning:");

    store.delete(current.getObjectKey());
    assertThat(runCommand(1, "verify vip")).contains(current.getObjectKey() + " is missing");
  }

  @Test
  void rebuildSkipsVersionNumbersOnlyAfterARestore() {
    long version = current.version();
    assertThat(runCommand(0, "rebuild-catalog")).doesNotContain("restore");
    assertThat(runCommand(0, "rollback vip " + version)).contains("vip\t" + (version + 1) + "\t");

    assertThat(runCommand(0, "rebuild-catalog --restored")).contains("Confirmed a restore");
    assertThat(runCommand(0, "delete vip")).containsPattern("vip\t\\d{10}000001\t");
    runCommand(0, "verify");
  }

  @Test
  void repairRestoresADeletedPointer() {
    store.delete(Pointer.getKey("vip"));
    assertThat(runCommand(1, "delete vip")).contains("corrupt_data", "roost repair vip");
    runCommand(0, "rebuild-catalog");
    assertThat(runCommand(1, "verify")).contains("roost repair vip");
    assertThat(runCommand(1, "gc")).contains("roost repair vip");

    assertThat(runCommand(0, "repair vip")).contains("vip\t2\t2\trestored");

    runCommand(0, "verify");
    assertThat(runCommand(0, "rollback vip 1")).contains("vip\t3\t1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupRepairsAnObjectAndRestoresTheStore(boolean isDirectory, @TempDir Path backups) {
    String location = isDirectory ? backups.toString() : "s3://backups/roost";
    assertThat(runCommand(2, "restore --from " + location)).contains("no complete backup");
    assertThat(runCommand(0, "backup --json --to " + location))
        .contains("\"backup\":1", "\"copied_segments\":1");
    assertThat(runCommand(0, "backup --json --to " + location)).contains("\"copied_segments\":0");
    assertThat(runCommand(2, "restore --from " + location)).contains("needs an empty prefix");

    store.delete(current.getObjectKey());
    assertThat(runCommand(0, "repair vip --from " + location)).contains("vip\t2\t2\trecomputed");

    store.list("").forEach(object -> store.delete(object.key()));
    assertThat(runCommand(1, "backup --to " + location)).contains("has no segments");
    assertThat(runCommand(2, "restore --backup 3 --from " + location)).contains("[1, 2]");
    assertThat(runCommand(0, "restore --from " + location))
        .contains("after each segment's version", "replay_from", "vip\t2\t2\t");
    runCommand(0, "verify");
    assertThat(runCommand(0, "delete vip")).containsPattern("vip\t\\d{10}000001\t");
  }

  @Test
  void aReplayedRollbackTakesTheIdsOfItsTarget(@TempDir Path files) throws IOException {
    Path location = files.resolve("backups");
    Path ids = Files.writeString(files.resolve("ids.txt"), "7\n");
    runCommand(0, "publish vip --load-id event-7 --add " + ids);
    runCommand(0, "policy vip --expire-after 1h");
    runCommand(0, "backup --to " + location);
    store.list("").forEach(object -> store.delete(object.key()));
    assertThat(runCommand(0, "restore --from " + location))
        .contains("replay_from\texpire_after_seconds", "Z\t3600", "may have expired");

    String rollback = "rollback vip 1 --base 3 --load-id undo";
    assertThat(runCommand(1, rollback)).contains("version_expired");
    assertThat(runCommand(2, rollback + " --ids " + ids))
        .contains("differ from the 1 ids of vip@1");
    runCommand(0, rollback + " --ids " + Files.writeString(files.resolve("target.txt"), "1\n"));

    assertThat(runCommand(0, "publish vip --json --load-id event-7 --add " + ids))
        .contains("\"cardinality\":2");
  }

  @Test
  void aStoreThatIsBeingRestoredIsRefused() {
    new RestoreGuard(store, StoreRetrier.NONE).beginRestore("0123456789abcdef");

    for (String command :
        List.of("list", "history vip", "verify", "verify vip", "policy vip", "cancel new a")) {
      assertThat(runCommand(1, command)).contains("store_unavailable", "roost restore");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3:/backups/roost",
        "s3:backups/roost",
        "s3//backups/roost",
        "s3:https://host/backups",
        "host:/backups",
        "\ts3://backups/roost",
        "/job/s3:/backups",
        "~/backups"
      })
  void aMistypedLocationIsNoDirectory(String location) {
    // The invalid --backup-endpoint keeps a wrong result from creating the directory.
    assertThat(runCommand(2, "backup --backup-endpoint=none --to " + location))
        .contains("mistyped URL");
  }

  @Test
  void invalidArgumentsAreRefused() {
    assertThat(runCommand(2, "backup --to " + STORE_URL)).contains("must differ");
    assertThat(runCommand(2, "backup --to gs://bucket")).contains("s3://BUCKET");
    assertThat(runCommand(2, "backup --to s3://backups --keep 0")).contains("--keep");
    assertThat(runCommand(2, "gc --retention 9m")).contains("at least 10 minutes");
    assertThat(runCommand(2, "gc --retention soon")).contains("'soon'");
    assertThat(runCommand(2, "policy vip --max-removed-share NaN")).contains("from 0 to 1");
    assertThat(runCommand(2, "history ../vip")).contains("../vip");
    assertThat(runCommand(1, "policy vpi --max-removed-share 0")).contains("segment_not_found");
  }

  /** Returns standard output and standard error together. */
  private String runCommand(int expectedExitCode, String command) {
    String[] arguments =
        (command + " --store " + STORE_URL + " --endpoint " + server.getEndpoint()).split(" ", -1);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as("%s printed %s", command, output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
