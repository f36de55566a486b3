package io.roost.query.version;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.SegmentNames;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A compact sorted map from segment name to catalog entry. Not thread-safe.
 *
 * <p>Rows are packed in name order into blocks of up to {@link #MAX_BLOCK_LENGTH} bytes, so that a
 * segment costs its name and about 55 bytes, and no object of its own. A row is the name's length,
 * the name and {@link #VALUE_LENGTH} bytes of fields. A tombstone has object length -1.
 */
final class SegmentTable {
  private static final int MAX_BLOCK_LENGTH = 2048;
  private static final int VALUE_LENGTH = 52;
  private static final ObjectDescriptor NO_OBJECT = new ObjectDescriptor(-1, 0, 0, 0, 0, 0, 0);

  /** Blocks by the lowest name that they may hold. */
  private final NavigableMap<String, byte[]> blocks = new TreeMap<>(Map.of("", new byte[0]));

  private int liveSegmentCount;

  /** Returns the number of segments that are not deleted. */
  int getLiveSegmentCount() {
    return liveSegmentCount;
  }

  /** Returns the entry of {@code segment}, which has version 0 if the name is unknown. */
  CatalogEntry getEntry(String segment) {
    byte[] block = findBlock(segment).getValue();
    byte[] name = segment.getBytes(US_ASCII);
    int offset = findCeilingRow(block, name);
    return hasNameAt(block, offset, name)
        ? decodeRow(block, offset, segment)
        : new CatalogEntry(segment, 0, null, 0);
  }

  void putEntry(CatalogEntry entry) {
    byte[] name = SegmentNames.checkName(entry.segment()).getBytes(US_ASCII);
    Map.Entry<String, byte[]> floor = findBlock(entry.segment());
    byte[] block = floor.getValue();
    int offset = findCeilingRow(block, name);
    liveSegmentCount += entry.data() == null ? 0 : 1;
    if (hasNameAt(block, offset, name)) {
      liveSegmentCount -= decodeRow(block, offset, entry.segment()).data() == null ? 0 : 1;
      encodeRow(block, offset, name, entry);
      return;
    }
    int rowLength = 1 + name.length + VALUE_LENGTH;
    byte[] extended = Arrays.copyOf(block, block.length + rowLength);
    System.arraycopy(block, offset, extended, offset + rowLength, block.length - offset);
    encodeRow(extended, offset, name, entry);
    putBlock(floor.getKey(), extended);
  }

  /** Lists up to {@code limit} live segments with {@code prefix} that follow {@code startAfter}. */
  List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    String start = startAfter.compareTo(prefix) < 0 ? prefix : startAfter + '\0';
    List<SegmentVersion> page = new ArrayList<>();
    for (byte[] block : blocks.tailMap(findBlock(start).getKey()).values()) {
      for (int offset = 0; offset < block.length; offset += getRowLength(block, offset)) {
        String segment = decodeName(block, offset);
        if (segment.compareTo(start) < 0) {
          continue;
        }
        if (!segment.startsWith(prefix) || page.size() >= limit) {
          return page;
        }
        SegmentVersion data = decodeRow(block, offset, segment).data();
        if (data != null) {
          page.add(data);
        }
      }
    }
    return page;
  }

  private Map.Entry<String, byte[]> findBlock(String segment) {
    return requireNonNull(blocks.floorEntry(segment));
  }

  private void putBlock(String lowestName, byte[] block) {
    if (block.length <= MAX_BLOCK_LENGTH) {
      blocks.put(lowestName, block);
      return;
    }
    int middle = 0;
    while (middle < block.length / 2) {
      middle += getRowLength(block, middle);
    }
    blocks.put(lowestName, Arrays.copyOf(block, middle));
    blocks.put(decodeName(block, middle), Arrays.copyOfRange(block, middle, block.length));
  }

  private static int findCeilingRow(byte[] block, byte[] name) {
    int offset = 0;
    while (offset < block.length && compareName(block, offset, name) < 0) {
      offset += getRowLength(block, offset);
    }
    return offset;
  }

  private static boolean hasNameAt(byte[] block, int offset, byte[] name) {
    return offset < block.length && compareName(block, offset, name) == 0;
  }

  private static int compareName(byte[] block, int offset, byte[] name) {
    int end = offset + 1 + getNameLength(block, offset);
    return Arrays.compare(block, offset + 1, end, name, 0, name.length);
  }

  private static int getNameLength(byte[] block, int offset) {
    return Byte.toUnsignedInt(block[offset]);
  }

  private static int getRowLength(byte[] block, int offset) {
    return 1 + getNameLength(block, offset) + VALUE_LENGTH;
  }

  private static String decodeName(byte[] block, int offset) {
    return new String(block, offset + 1, getNameLength(block, offset), US_ASCII);
  }

  private static void encodeRow(byte[] block, int offset, byte[] name, CatalogEntry entry) {
    SegmentVersion data = entry.data();
    ObjectDescriptor object = data == null ? NO_OBJECT : data.object();
    ByteBuffer.wrap(block)
        .position(offset)
        .put((byte) name.length)
        .put(name)
        .putLong(entry.version())
        .putLong(data == null ? 0 : data.epoch())
        .putLong(data == null ? 0 : data.nonce())
        .putInt(object.length())
        .putInt(object.directoryOffset())
        .putInt(object.directoryLength())
        .putInt(object.directoryChecksum())
        .putLong(object.cardinality())
        .putChar((char) object.firstKey())
        .putChar((char) object.lastKey());
  }

  private static CatalogEntry decodeRow(byte[] block, int offset, String segment) {
    ByteBuffer row = ByteBuffer.wrap(block).position(offset + 1 + segment.length());
    long version = row.getLong();
    return new CatalogEntry(segment, version, decodeData(row, segment, version), 0);
  }

  private static @Nullable SegmentVersion decodeData(ByteBuffer row, String segment, long version) {
    long epoch = row.getLong();
    long nonce = row.getLong();
    ObjectDescriptor object =
        new ObjectDescriptor(
            row.getInt(),
            row.getInt(),
            row.getInt(),
            row.getInt(),
            row.getLong(),
            row.getChar(),
            row.getChar());
    return object.length() < 0 ? null : new SegmentVersion(segment, version, epoch, nonce, object);
  }
}
