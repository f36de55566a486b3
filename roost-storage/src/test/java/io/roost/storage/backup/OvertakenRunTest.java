package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The error of a run that stalls while another one finishes. */
class OvertakenRunTest extends BackupFixture {
  @BeforeEach
  void publishSegment() {
    publisher.publishSegment("vip", IdSet.of(1));
  }

  @Test
  void aBackupWhoseUploadWasAbortedGetsConflict() {
    ObjectStore stalled =
        createView(
            location,
            (operation, key, request) -> {
              if (key.startsWith(Blob.PREFIX) && operation == Operation.PUT) {
                createBackup();
                throw new StoreException(StoreException.Kind.NOT_FOUND, "the upload was aborted");
              }
              return request.get();
            });

    assertFails(ErrorCode.CONFLICT, () -> createBackup(store, stalled, KEEP_ONE));
  }

  @Test
  void aRestoreDoesNotAdviseAbandoningAStoreThatIsInUse() {
    createBackup();
    ObjectStore target = createStore();
    var isOvertaken = new AtomicBoolean();
    ObjectStore stalled =
        createView(
            target,
            (_, key, request) -> {
              if (key.equals("pointers/vip") && !isOvertaken.getAndSet(true)) {
                restoreBackup(target, location);
                addIds(new Publisher(target, environment), "vip", 2);
              }
              return request.get();
            });

    assertThatThrownBy(() -> restoreBackup(stalled, location))
        .hasMessageContaining("another run has finished");
    assertVerifies(target);
  }
}
