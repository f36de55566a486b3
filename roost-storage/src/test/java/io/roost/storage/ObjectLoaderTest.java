package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectLoaderTest extends StorageFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void describesAnObjectWhoseWholeDownloadTimesOut(int idCount) {
    IdSet ids = IdSet.of(IntStream.range(0, idCount).map(index -> index * 100).toArray());
    SegmentVersion version = publisher.publishSegment("vip", ids).data();
    ObjectKey key = ObjectKey.parse(version.getObjectKey()).orElseThrow();
    ObjectStore slow = interceptAll(Operation.GET, ObjectKey.PREFIX, _ -> throwTimeout());
    var loader = new ObjectLoader(slow, environment);

    assertThat(loader.describeObject(key)).isEqualTo(version);

    byte[] content = store.get(key.format()).orElseThrow().content();
    for (int length : new int[] {content.length - 8, 0}) {
      store.put(key.format(), Arrays.copyOf(content, length), WriteCondition.NONE);
      assertFails(ErrorCode.CORRUPT_DATA, () -> loader.describeObject(key));
    }
  }
}
