package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.backup.Restore;
import io.roost.storage.backup.TransferProgress;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies the update rules to a history that a release wrote with {@link ReleasedBucket}. */
class ReleasedUpdatesTest {
  @ParameterizedTest
  @ValueSource(strings = {"b4ced8b-updates.zip", "b050df6-updates.zip", "0cd6bf2-updates.zip"})
  void additionsAndRollbacksRemainInForce(String archiveName) throws IOException {
    ObjectStore store = ReleasedBucket.loadArchive(archiveName);
    checkUpdateRules(store, 42);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b4ced8b-updates.zip", "b050df6-updates.zip", "0cd6bf2-updates.zip"})
  void theyRemainInForceThroughABackup(String archiveName, @TempDir Path directory)
      throws IOException {
    ObjectStore restored =
        ReleasedBucketTest.restoreBackup(ReleasedBucket.loadArchive(archiveName), directory);
    checkUpdateRules(restored, new RestoreGuard(restored, StoreRetrier.NONE).readVersionFloor());
  }

  /** The archive is the location that `roost backup` of 0.6.0 wrote for 0cd6bf2-updates.zip. */
  @Test
  void theyRemainInForceThroughABackupOfTheLastRelease() throws IOException {
    ObjectStore location = ReleasedBucket.loadArchive("932d20be-backup.zip");
    var restored = new InMemoryObjectStore();

    Restore.Report report =
        Restore.restoreBackup(
            restored,
            location,
            StorageEnvironment.SYSTEM,
            Restore.Options.DEFAULT,
            new TransferProgress());

    var verification =
        new StoreInspector(restored, StorageEnvironment.SYSTEM).verifySegments(List.of());
    assertThat(verification.errors()).isEmpty();
    assertThat(verification.warnings()).isEmpty();
    checkUpdateRules(restored, report.versionFloor());
  }

  private static void checkUpdateRules(ObjectStore store, long nextVersion) {
    try (var publisher = new Publisher(store)) {
      assertThatThrownBy(() -> publisher.publishSegment("opted-out", IdSet.of(1)))
          .hasMessageContaining("addition at version 40");
      assertThat(IntStream.of(2, -20, 39, 40, 40))
          .map(id ->
              publisher
                  .addIds("opted-out", IdSet.of(id), LoadOptions.DEFAULT.withLoadId("add-" + id))
                  .version())
          .containsExactly(2L, 20L, 39L, nextVersion, nextVersion);
    }
  }
}
