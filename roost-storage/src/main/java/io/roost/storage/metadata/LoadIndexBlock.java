package io.roost.storage.metadata;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The hashes of the load ids of an aligned range of versions. Immutable. */
final class LoadIndexBlock {
  static final int MAX_VERSION_COUNT = 4096;
  static final LoadIndexBlock EMPTY = new LoadIndexBlock(0, new long[0]);

  private static final long VERSION_MASK = MAX_VERSION_COUNT - 1;

  private final long latestMillis;

  /** Ascending. Each is 52 bits of a load id's hash, then the low 12 bits of its version. */
  private final long[] entries;

  private LoadIndexBlock(long latestMillis, long[] entries) {
    this.latestMillis = latestMillis;
    this.entries = entries;
  }

  static LoadIndexBlock of(VersionRecord record) {
    return new LoadIndexBlock(
        record.publishedAt().toEpochMilli(),
        Stream.concat(Stream.of(record.loadId()), CombinedLoads.listLoadIds(record).stream())
            .mapToLong(loadId -> computeHash(loadId) | (record.version() & VERSION_MASK))
            .sorted()
            .toArray());
  }

  static LoadIndexBlock mergeBlocks(Collection<LoadIndexBlock> blocks) {
    return new LoadIndexBlock(
        blocks.stream().mapToLong(LoadIndexBlock::getLatestMillis).max().orElse(0),
        blocks.stream().flatMapToLong(block -> Arrays.stream(block.entries)).sorted().toArray());
  }

  static long computeHash(String loadId) {
    return ByteBuffer.wrap(VersionRecord.hashLoadId(loadId)).getLong() & ~VERSION_MASK;
  }

  /** Returns the latest {@code publishedAt} of the block's versions. */
  long getLatestMillis() {
    return latestMillis;
  }

  /** Returns the versions that have a load id with {@code hash}. */
  LongStream findVersions(long firstVersion, long hash) {
    int position = Arrays.binarySearch(entries, hash);
    return Arrays.stream(entries, position < 0 ? ~position : position, entries.length)
        .takeWhile(entry -> (entry & ~VERSION_MASK) == hash)
        .map(entry -> (firstVersion & ~VERSION_MASK) | (entry & VERSION_MASK));
  }

  /** Returns false if this block was built from another version with {@code record}'s number. */
  boolean coversRecord(VersionRecord record) {
    long entry = computeHash(record.loadId()) | (record.version() & VERSION_MASK);
    return record.isReconstructed()
        || (record.publishedAt().toEpochMilli() <= latestMillis
            && Arrays.binarySearch(entries, entry) >= 0);
  }

  byte[] encode(String key) {
    RecordEncoder encoder = new RecordEncoder(Format.LOAD_INDEX_BLOCK);
    encoder.writeString(key);
    encoder.writeLong(latestMillis);
    encoder.writeVarint(entries.length);
    Arrays.stream(entries).forEach(encoder::writeLong);
    return encoder.finish();
  }

  static LoadIndexBlock decode(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.LOAD_INDEX_BLOCK,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          long latestMillis = decoder.readLong();
          long[] entries = new long[decoder.readCount()];
          Arrays.setAll(entries, _ -> decoder.readLong());
          return new LoadIndexBlock(latestMillis, entries);
        });
  }
}
