package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  boolean copyValidIntegers(ParquetBatch batch, int[] ids, int offset, int count) {
    long combinedBits = 0;
    switch (encoding) {
      case INT32, UINT32 -> {
        System.arraycopy(batch.getInts(), 0, ids, offset, count);
        for (int index = 0; encoding == Encoding.INT32 && index < count; index++) {
          combinedBits |= ids[offset + index];
        }
      }
      case INT64, UINT64 -> {
        long[] values = batch.getLongs();
        for (int index = 0; index < count; index++) {
          combinedBits |= values[index];
          ids[offset + index] = (int) values[index];
        }
      }
      default -> {
        return false;
      }
    }
    // Only the validity reveals a null.
    return combinedBits >>> Integer.SIZE == 0 && !batch.canHaveNulls();
  }

  /** Throws {@code invalid_argument} unless the value at {@code index} is an id. */
  int convertValue(ParquetBatch batch, int index) {
    if (batch.isNull(index)) {
      throw Arguments.createError("the id is null");
    }
    return switch (encoding) {
      case INT32 -> Ids.checkId("the id", batch.getInts()[index]);
      case UINT32 -> batch.getInts()[index];
      case INT64 -> Ids.checkId("the id", batch.getLongs()[index]);
      case UINT64 -> Fields.parseId(Long.toUnsignedString(batch.getLongs()[index]));
      case BIG_ENDIAN -> convertDecimal(batch.getBinary(index));
      case SCALED_DECIMAL -> convertScaledDecimal(batch, index);
      case FLOAT -> convertFloat(batch.getFloats()[index]);
      case DOUBLE -> convertDouble(batch.getDoubles()[index]);
      case STRING -> Fields.parseId(Fields.trimSpaces(new String(batch.getBinary(index), UTF_8)));
    };
  }

  private int convertScaledDecimal(ParquetBatch batch, int index) {
    BigDecimal number =
        switch (schema.type()) {
          case INT32 -> BigDecimal.valueOf(batch.getInts()[index], scale);
          case INT64 -> BigDecimal.valueOf(batch.getLongs()[index], scale);
          default -> new BigDecimal(new BigInteger(batch.getBinary(index)), scale);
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
