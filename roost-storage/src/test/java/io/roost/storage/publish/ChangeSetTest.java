package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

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
        publishUpdate(
            publisher, IdUpdate.of(IdSet.of(IntStream.range(0, 100_000).toArray()), null));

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

    assertThat(listKeys(ObjectKey.PREFIX)).containsExactly(currentKey);
  }

  /** It names the ids that the version removed. */
  @Test
  void theCurrentChangeSetIsKeptExactlyAsLongAsThePreviousVersion() {
    String currentKey = publishUpdate(publisher, UPDATE).getObjectKey();

    runCollections(1);
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(3).contains(ChangeSet.getKey(currentKey));
    runCollections(1);
    assertThat(listKeys(ObjectKey.PREFIX)).containsExactly(currentKey);
  }

  /** The change empties the base's first and last chunks, and adds some before and after them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 50_000})
  void aReplacementStoresTheIdsWhoseMembershipChanged(int changedCount) {
    var random = new SplittableRandom(changedCount);
    RoaringBitmap ids = createLargeSet(random);
    SegmentVersion first = publishReplacement(publisher, ids);
    var change = RoaringBitmap.bitmapOfUnordered(random.ints(changedCount).toArray());
    if (changedCount > 0) {
      change.or(ids.selectRange(0, (ids.first() | 0xFFFF) + 1L));
      change.or(ids.selectRange(ids.last() & ~0xFFFF, 1L << 32));
    }

    SegmentVersion next = publishReplacement(publisher, RoaringBitmap.xor(ids, change));

    ChangeRecord record =
        ChangeRecord.decode(next, readContent(ChangeSet.getKey(next.getObjectKey())));
    assertThat(record.base()).isEqualTo(first);
    assertThat(record).isInstanceOf(changedCount > 100 ? ChangeIndex.class : ChangeSet.class);
    assertThat(decodeIds(next, record)).isEqualTo(change.toArray());
    runCollections(2);
    publishReplacement(publisher, RoaringBitmap.bitmapOf(1));
    runCollections(2);
    assertThat(listKeys(ObjectKey.PREFIX)).as("the objects of two segments").hasSize(2);
  }

  @Test
  void aReplacementOfEveryIdReadsLittleOfItsBaseAndStoresNoChange() {
    var random = new SplittableRandom(1);
    publishReplacement(publisher, createDenseSet(random));
    var readCount = new AtomicInteger();

    publishReplacement(createPublisher(readCount::incrementAndGet), createDenseSet(random));

    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(3);
    assertThat(readCount).as("reads of a directory and 16 ranges").hasValueBetween(1, 8);
  }

  @Test
  void aReplacementSucceedsIfItsBaseCannotBeRead() {
    RoaringBitmap ids = createLargeSet(new SplittableRandom(1));
    publishReplacement(publisher, ids);

    assertThat(publishReplacement(createPublisher(() -> throwTimeout()), ids).version())
        .isEqualTo(2);
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(3);
  }

  private Publisher createPublisher(Runnable beforeRangeRead) {
    return new Publisher(
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (operation == Operation.GET_RANGE) {
              beforeRangeRead.run();
            }
            return request.get();
          }
        },
        environment);
  }

  /** Has array, bitmap and run containers, in more pages than one read takes. */
  private static RoaringBitmap createLargeSet(SplittableRandom random) {
    var ids = RoaringBitmap.bitmapOfUnordered(random.ints(2_000_000, 1 << 20, 1 << 30).toArray());
    ids.add(random.ints(100_000, 1 << 24, (1 << 24) + 300_000).toArray());
    ids.add(1L << 25, (1L << 25) + 200_000);
    return ids;
  }

  private static IdSet createDenseSet(SplittableRandom random) {
    long seed = random.nextLong();
    int chunkCount = 8192;
    return new IdSet() {
      @Override
      public long getCardinality() {
        return (long) chunkCount * Chunks.WORD_COUNT * Long.SIZE / 2;
      }

      @Override
      public void writeTo(ChunkSink sink) throws IOException {
        var rotations = new SplittableRandom(seed);
        long[] words = new long[Chunks.WORD_COUNT];
        for (int key = 0; key < chunkCount; key++) {
          Arrays.setAll(words, _ -> 0x5555555555555555L << rotations.nextInt(2));
          sink.writeWords(key, words);
        }
      }
    };
  }

  private static SegmentVersion publishReplacement(Publisher target, RoaringBitmap ids) {
    return publishReplacement(target, IdSet.of(ids.toArray()));
  }

  private static SegmentVersion publishReplacement(Publisher target, IdSet ids) {
    return target.publishSegment("large", ids).data();
  }

  private byte[] readContent(String key) {
    return store.get(key).orElseThrow().content();
  }

  private int[] decodeIds(SegmentVersion version, ChangeRecord record) {
    return switch (record) {
      case ChangeSet changeSet -> changeSet.ids().streamIds(0, 65_535).toArray();
      case ChangeIndex index -> {
        byte[] bytes = readContent(ChangeIndex.getBlocksKey(version.getObjectKey()));
        yield index.blocks().stream()
            .map(block ->
                block.decodeIds(
                    version,
                    Arrays.copyOfRange(bytes, block.offset(), block.offset() + block.length())))
            .flatMapToInt(Arrays::stream)
            .toArray();
      }
    };
  }

  private static SegmentVersion publishUpdate(Publisher target, IdUpdate update) {
    return target.beginLoad("vip", LoadOptions.DEFAULT).publishUpdate(update).data();
  }
}
