package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import java.math.BigDecimal;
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
    SCALED_DECIMAL,
    FLOAT,
    DOUBLE,
    STRING
  }

  /** From this value on, a FLOAT may be a neighbouring id that was rounded. */
  private static final int MIN_INEXACT_FLOAT = 1 << 24;

  private final ColumnSchema schema;
  private final Encoding encoding;
  private final int scale;

  /** Throws {@code invalid_argument} unless the column's type can hold ids. */
  ParquetIdColumn(ColumnSchema schema) {
    this.schema = schema;
    Encoding signed =
        schema.type() == PhysicalType.INT32
            ? Encoding.INT32
            : schema.type() == PhysicalType.INT64 ? Encoding.INT64 : null;
    Encoding selected =
        switch (schema.logicalType()) {
          case null ->
              switch (schema.type()) {
                case FLOAT -> Encoding.FLOAT;
                case DOUBLE -> Encoding.DOUBLE;
                default -> signed;
              };
          case LogicalType.IntType type when type.isSigned() -> signed;
          case LogicalType.IntType _ ->
              signed == Encoding.INT32 ? Encoding.UINT32 : Encoding.UINT64;
          case LogicalType.DecimalType type when type.scale() == 0 ->
              signed == null ? Encoding.BIG_ENDIAN : signed;
          case LogicalType.DecimalType _ -> Encoding.SCALED_DECIMAL;
          case LogicalType.StringType _ -> Encoding.STRING;
          default -> null;
        };
    if (selected == null || schema.maxRepetitionLevel() > 0) {
      throw Arguments.createError(
          "column %s has the type %s%s; ids must be whole numbers or strings of digits"
              .formatted(
                  Arguments.quoteValue(schema.fieldPath().toString()),
                  schema.maxRepetitionLevel() > 0 ? "list of " : "",
                  Objects.requireNonNullElse(schema.logicalType(), schema.type())));
    }
    encoding = selected;
    scale = schema.logicalType() instanceof LogicalType.DecimalType type ? type.scale() : 0;
  }

  ColumnSchema getSchema() {
    return schema;
  }

  /**
   * Converts {@code count} values with vectorizable loops. If it returns false, they need {@link
   * #convertValue}.
   */
  boolean copyValidIntegers(Page page, int start, int[] ids, int offset, int count) {
    if (encoding == Encoding.SCALED_DECIMAL) {
      return false;
    }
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
      case SCALED_DECIMAL -> convertScaledDecimal(page, index);
      case FLOAT -> convertFloat(((Page.FloatPage) page).get(index));
      case DOUBLE -> convertDouble(((Page.DoublePage) page).get(index));
      case STRING ->
          Fields.parseId(
              Fields.trimSpaces(new String(((Page.ByteArrayPage) page).get(index), UTF_8)));
    };
  }

  private int convertScaledDecimal(Page page, int index) {
    BigDecimal number =
        switch (page) {
          case Page.IntPage integers -> BigDecimal.valueOf(integers.get(index), scale);
          case Page.LongPage longs -> BigDecimal.valueOf(longs.get(index), scale);
          default -> new BigDecimal(new BigInteger(((Page.ByteArrayPage) page).get(index)), scale);
        };
    long id = Fields.findId(number);
    if (id == Fields.NO_ID) {
      throw Arguments.createError(Fields.describeInvalidNumber(number.toString()));
    }
    return (int) id;
  }

  private static int convertFloat(float value) {
    if (value >= MIN_INEXACT_FLOAT) {
      throw Arguments.createError(
          "the FLOAT %s may have been rounded, since it is not below %d; export an integer column"
              .formatted(value, MIN_INEXACT_FLOAT));
    }
    return convertDouble(value);
  }

  private static int convertDouble(double value) {
    if (value >= 0 && value <= (double) Ids.MAX_ID && value == Math.rint(value)) {
      return (int) (long) value;
    }
    throw Arguments.createError(Fields.describeInvalidNumber(Double.toString(value)));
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
