package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roost.bitmap.IdSet;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of docs/known-issues.md. Each test fails once its bug is fixed. */
class BackupKnownIssuesTest extends BackupFixture {
  @BeforeEach
  void publishSegment() {
    publisher.publishSegment("vip", IdSet.of(1));
  }

  @Test
  void expectedFailureVerifyReportsAMissingStartRecord() {
    var _ = publisher.startLoad("vip", LoadOptions.DEFAULT.withLoadId("interrupted"));
    store.delete(listKeys("history/vip/starts/").getFirst());

    List<String> errors = new StoreInspector(store, environment).verifySegments(List.of()).errors();

    assertThatThrownBy(() -> assertThat(errors).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void expectedFailureABackupBelowAnUnconfiguredMountPointFails(@TempDir Path directory)
      throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("volume"));
    Path backups = mountPoint.resolve("backups");
    createBackup(store, new DirectoryStore(backups), KEEP_ONE);
    Files.move(mountPoint, directory.resolve("unmounted"));
    Files.createDirectory(mountPoint);

    Throwable failure =
        catchThrowable(() -> createBackup(store, new DirectoryStore(backups), KEEP_ONE));

    assertThatThrownBy(() -> assertThat(failure).isNotNull()).isInstanceOf(AssertionError.class);
  }

  @Test
  void expectedFailureALocationRefusesARestoredCopyAtTheSameAddress() {
    createBackup();
    ObjectStore copy = new InMemoryObjectStore();
    restoreBackup(copy, location);
    new Publisher(copy, environment).publishSegment("vip", IdSet.of(2));

    Throwable failure = catchThrowable(() -> createBackup(copy, location, KEEP_ONE));

    assertThatThrownBy(() -> assertThat(failure).isNotNull()).isInstanceOf(AssertionError.class);
  }
}
