package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import java.math.BigInteger;
import java.util.Objects;

/** Converts the values of a Parquet column to ids. */
final class ParquetIdColumn {
  private enum Encoding {
    INT32,
    UINT32,
    INT64,
    UINT64,
    BIG_ENDIAN,
    STRING
  }

  private final ColumnSchema schema;
  private final Encoding encoding;

  /** Throws {@code invalid_argument} unless the column's type represents integers exactly. */
  ParquetIdColumn(ColumnSchema schema) {
    this.schema = schema;
    Encoding signed =
        schema.type() == PhysicalType.INT32
            ? Encoding.INT32
            : schema.type() == PhysicalType.INT64 ? Encoding.INT64 : null;
    Encoding selected =
        switch (schema.logicalType()) {
          case null -> signed;
          case LogicalType.IntType type when type.isSigned() -> signed;
          case LogicalType.IntType _ ->
              signed == Encoding.INT32 ? Encoding.UINT32 : Encoding.UINT64;
          case LogicalType.DecimalType type when type.scale() == 0 ->
              signed == null ? Encoding.BIG_ENDIAN : signed;
          case LogicalType.StringType _ -> Encoding.STRING;
          default -> null;
        };
    if (selected == null || schema.maxRepetitionLevel() > 0) {
      throw Arguments.createError(
          "column %s has the type %s%s; ids must be integers, decimals with scale 0 or strings of digits"
              .formatted(
                  Arguments.quoteValue(schema.fieldPath().toString()),
                  schema.maxRepetitionLevel() > 0 ? "list of " : "",
                  Objects.requireNonNullElse(schema.logicalType(), schema.type())));
    }
    encoding = selected;
  }

  ColumnSchema getSchema() {
    return schema;
  }

  /**
   * Converts {@code count} values with vectorizable loops. If it returns false, they need {@link
   * #convertValue}.
   */
  boolean copyValidIntegers(Page page, int start, int[] ids, int offset, int count) {
    long combinedBits = 0;
    switch (page) {
      case Page.IntPage integers -> {
        System.arraycopy(integers.values(), start, ids, offset, count);
        for (int index = 0; encoding == Encoding.INT32 && index < count; index++) {
          combinedBits |= ids[offset + index];
        }
      }
      case Page.LongPage longs -> {
        long[] values = longs.values();
        for (int index = 0; index < count; index++) {
          combinedBits |= values[start + index];
          ids[offset + index] = (int) values[start + index];
        }
      }
      default -> {
        return false;
      }
    }
    return combinedBits >>> Integer.SIZE == 0 && !hasNulls(page, start, start + count);
  }

  /** The decoder returns 0 for a null, so only its definition level reveals it. */
  private static boolean hasNulls(Page page, int start, int end) {
    int[] levels = page.definitionLevels();
    int maxLevel = page.maxDefinitionLevel();
    int differingBits = 0;
    for (int index = start; levels != null && index < end; index++) {
      differingBits |= levels[index] ^ maxLevel;
    }
    return differingBits != 0;
  }

  /** Throws {@code invalid_argument} unless the value at {@code index} is an id. */
  int convertValue(Page page, int index) {
    if (page.isNull(index)) {
      throw Arguments.createError("the id is null");
    }
    return switch (encoding) {
      case INT32 -> Ids.checkId("the id", ((Page.IntPage) page).get(index));
      case UINT32 -> ((Page.IntPage) page).get(index);
      case INT64 -> Ids.checkId("the id", ((Page.LongPage) page).get(index));
      case UINT64 -> Fields.parseId(Long.toUnsignedString(((Page.LongPage) page).get(index)));
      case BIG_ENDIAN -> convertDecimal(((Page.ByteArrayPage) page).get(index));
      case STRING ->
          Fields.parseId(
              Fields.trimSpaces(new String(((Page.ByteArrayPage) page).get(index), UTF_8)));
    };
  }

  /** Converts a big-endian two's complement integer. */
  private static int convertDecimal(byte[] bytes) {
    if (bytes.length == 0) {
      throw Arguments.createError("the decimal id has no bytes");
    }
    long value = 0;
    for (int index = 0; index < bytes.length && value <= Ids.MAX_ID; index++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]);
    }
    return bytes[0] >= 0 && value <= Ids.MAX_ID
        ? (int) value
        : Fields.parseId(new BigInteger(bytes).toString());
  }
}
