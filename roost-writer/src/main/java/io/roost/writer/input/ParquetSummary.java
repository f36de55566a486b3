package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.internal.thrift.ThriftCompactReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reads Parquet's {@code _metadata} file, which repeats the footers of a data set's parts. */
final class ParquetSummary {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final int TRAILER_LENGTH = Integer.BYTES + MAGIC.length;

  /** FileMetaData.row_groups, RowGroup.columns and ColumnChunk.file_path, which Hardwood skips. */
  private static final List<Integer> FILE_PATH_FIELD_IDS = List.of(4, 1, 1);

  private ParquetSummary() {}

  /** Returns the paths of the parts that have a row group. */
  static Set<String> readPaths(SeekablePart file) throws IOException {
    long footerEnd = file.getLength() - TRAILER_LENGTH;
    if (footerEnd < 0) {
      throw new EOFException();
    }
    byte[] trailer = file.readRange(footerEnd, TRAILER_LENGTH);
    int length = ByteBuffer.wrap(trailer).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (!Arrays.equals(Arrays.copyOfRange(trailer, Integer.BYTES, TRAILER_LENGTH), MAGIC)
        || Integer.toUnsignedLong(length) > footerEnd) {
      throw new EOFException();
    }
    var footer = ByteBuffer.wrap(file.readRange(footerEnd - length, length));
    Set<String> paths = new TreeSet<>();
    collectStrings(new ThriftCompactReader(footer), FILE_PATH_FIELD_IDS, paths);
    return paths;
  }

  /** Reads a struct. The last of {@code fieldIds} is a string, and the others are struct lists. */
  private static void collectStrings(
      ThriftCompactReader reader, List<Integer> fieldIds, Set<String> strings) throws IOException {
    short context = reader.pushFieldIdContext();
    for (var field = reader.readFieldHeader(); field != null; field = reader.readFieldHeader()) {
      if (field.fieldId() != fieldIds.getFirst()) {
        reader.skipField(field.type());
      } else if (fieldIds.size() == 1) {
        strings.add(reader.readString());
      } else {
        for (int count = reader.readListHeader().size(); count > 0; count--) {
          collectStrings(reader, fieldIds.subList(1, fieldIds.size()), strings);
        }
      }
    }
    reader.popFieldIdContext(context);
  }
}
