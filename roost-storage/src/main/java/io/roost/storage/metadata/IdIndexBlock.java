package io.roost.storage.metadata;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable object that maps ids to those of a range of versions that name them. It is a hash
 * table of equally long pages, and its listing has all parameters, so a look-up is one ranged read.
 *
 * @param seed of the hash. It is a version's random nonce, so no input can overfill one page.
 */
public record IdIndexBlock(
    ObjectSummary object, long firstVersion, long lastVersion, int pageCount, long seed) {
  public static final int MAX_VERSION_COUNT = 256;

  private static final int ENTRIES_PER_PAGE = 2048;

  /** Release 0.6.0 wrote the digits of its locale, which {@link Long#parseLong} accepts. */
  private static final Pattern KEY_PATTERN =
      Pattern.compile(".*/(\\p{Nd}{1,18})-(\\p{Nd}{1,18})-(\\p{Nd}{1,6})-(\\p{XDigit}{1,16})");

  static String getPrefix(String segment) {
    return VersionRecord.PREFIX + segment + "/ids/";
  }

  static Optional<IdIndexBlock> parseKey(ObjectSummary object) {
    return Optional.of(KEY_PATTERN.matcher(object.key()))
        .filter(Matcher::matches)
        .map(match ->
            new IdIndexBlock(
                object,
                Long.parseLong(match.group(1)),
                Long.parseLong(match.group(2)),
                Integer.parseInt(match.group(3)),
                Long.parseUnsignedLong(match.group(4), 16)))
        .filter(block -> block.pageCount > 0);
  }

  /** A block to store. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  public record Content(String key, byte[] bytes) {}

  /** Encodes consecutive {@code versions}. Those without recorded ids match every id. */
  public static Content encodeBlock(List<IdIndex.Version> versions) {
    VersionRecord last = versions.getLast().record();
    long firstVersion = versions.getFirst().record().version();
    int[] unrecordedOffsets =
        versions.stream()
            .filter(version -> version.ids().isEmpty())
            .mapToInt(version -> (int) (version.record().version() - firstVersion))
            .toArray();
    long[] entries =
        versions.stream().flatMapToLong(one -> streamEntries(one, firstVersion)).toArray();
    int pageCount = entries.length / ENTRIES_PER_PAGE + 1;
    long seed = last.getTag();
    Arrays.setAll(
        entries,
        index ->
            (long) findPage((int) (entries[index] >>> 8), seed, pageCount) << 40 | entries[index]);
    Arrays.sort(entries);
    String key =
        getPrefix(last.segment())
            + String.format(
                Locale.ROOT, "%d-%d-%d-%x", firstVersion, last.version(), pageCount, seed);
    List<byte[]> pages = new ArrayList<>();
    for (int start = 0, end = 0; pages.size() < pageCount; start = end) {
      while (end < entries.length && entries[end] >>> 40 == pages.size()) {
        end++;
      }
      var encoder = new RecordEncoder(Format.ID_INDEX_PAGE);
      encoder.writeString(key + "#" + pages.size());
      encoder.writeIds(unrecordedOffsets);
      encoder.writeIds(Arrays.stream(entries, start, end).mapToInt(e -> (int) (e >>> 8)).toArray());
      Arrays.stream(entries, start, end).forEach(entry -> encoder.writeVarint(entry & 0xFF));
      pages.add(encoder.finish());
    }
    int pageLength = Integer.BYTES + pages.stream().mapToInt(page -> page.length).max().orElse(0);
    ByteBuffer block = ByteBuffer.allocate(pageCount * pageLength);
    for (int index = 0; index < pageCount; index++) {
      block.position(index * pageLength).putInt(pages.get(index).length).put(pages.get(index));
    }
    return new Content(key, block.array());
  }

  /** An entry is the unsigned id and, in the low 8 bits, the offset of the version. */
  private static LongStream streamEntries(IdIndex.Version version, long firstVersion) {
    IntStream ids =
        version.ids().stream().flatMapToInt(UpdateIds::streamNamedIds).sorted().distinct();
    return ids.mapToLong(
        id -> Integer.toUnsignedLong(id) << 8 | (version.record().version() - firstVersion));
  }

  private static int findPage(int id, long seed, int pageCount) {
    long hash = (id + seed) * 0x9E37_79B9_7F4A_7C15L;
    hash = (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
    return (int) (((hash >>> 32) * pageCount) >>> 32);
  }

  /** Returns the versions that name {@code id} or have no recorded ids. Sends one request. */
  LongStream readVersions(ObjectStore store, int id) {
    int pageIndex = findPage(id, seed, pageCount);
    long pageLength = object.length() / pageCount;
    if (pageLength <= Integer.BYTES) {
      throw RecordDecoder.createCorruptionError(object.key(), "its length is " + object.length());
    }
    byte[] page = new byte[Math.toIntExact(pageLength)];
    store.getRange(object.key(), pageIndex * pageLength, MemorySegment.ofArray(page));
    int endOffset = Math.clamp(4L + ByteBuffer.wrap(page).getInt(), Integer.BYTES, page.length);
    return RecordDecoder.decode(
        Format.ID_INDEX_PAGE,
        object.key(),
        Arrays.copyOfRange(page, Integer.BYTES, endOffset),
        decoder -> {
          RecordDecoder.checkField("page", decoder.readString(), object.key() + "#" + pageIndex);
          LongStream.Builder offsets = LongStream.builder();
          Arrays.stream(decoder.readIds(MAX_VERSION_COUNT)).forEach(offsets::add);
          for (int entryId : decoder.readIds(page.length)) {
            long offset = decoder.readVarint();
            if (entryId == id) {
              offsets.add(offset);
            }
          }
          return offsets.build().map(offset -> firstVersion + offset);
        });
  }
}
