package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeSetTest extends StorageFixture {
  private static final IdUpdate UPDATE = IdUpdate.of(IdSet.of(0, 1, 7, -1), IdSet.of(7, 100, 101));

  private final SegmentVersion base =
      publisher
          .publishSegment("vip", IdSet.of(IntStream.range(0, 100_000).map(i -> 100 * i).toArray()))
          .data();

  @Test
  void anUpdateStoresTheIdsWhoseMembershipChanged() {
    SegmentVersion next = publishUpdate(publisher, UPDATE);
    byte[] bytes = store.get(ChangeSet.getKey(next.getObjectKey())).orElseThrow().content();

    ChangeSet changeSet = ChangeSet.decode(next, bytes);

    assertThat(changeSet.base()).isEqualTo(base);
    assertThat(changeSet.ids().streamIds(0, 65_535)).containsExactly(1, 100, -1);
    assertFails(ErrorCode.CORRUPT_DATA, () -> ChangeSet.decode(base, bytes));
  }

  @Test
  void aLargeUpdateStoresNoChangeSet() {
    var _ =
        publishUpdate(publisher, IdUpdate.of(IdSet.of(IntStream.range(0, 1000).toArray()), null));

    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(2);
  }

  @Test
  void aFailedWriteOfTheChangeSetDoesNotFailTheUpdate() {
    var failing =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            ChangeSet.parseKey(key).ifPresent(_ -> throwTimeout());
            return request.get();
          }
        };

    assertThat(publishUpdate(new Publisher(failing, environment), UPDATE).version()).isEqualTo(2);
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(2);
  }

  @Test
  void aChangeSetIsCollectedWithItsObjectOrAfterAnEarlierReleaseDeletedThat() {
    SegmentVersion second = publishUpdate(publisher, UPDATE);
    var _ = publishUpdate(publisher, UPDATE);
    String currentKey = publishUpdate(publisher, UPDATE).getObjectKey();
    store.delete(second.getObjectKey());
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(6);

    runCollections(2);

    assertThat(listKeys(ObjectKey.PREFIX))
        .containsExactly(currentKey, ChangeSet.getKey(currentKey));
  }

  private static SegmentVersion publishUpdate(Publisher target, IdUpdate update) {
    return target.beginLoad("vip", LoadOptions.DEFAULT).publishUpdate(update).data();
  }
}
