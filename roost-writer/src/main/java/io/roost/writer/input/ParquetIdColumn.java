package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.ColumnSchema;
import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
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

  int getIndex() {
    return schema.columnIndex();
  }

  /** Converts the current batch, which starts at {@code firstRowNumber}, and returns its size. */
  int convertBatch(ColumnReader batch, int[] ids, String partName, long firstRowNumber) {
    int count = batch.getValueCount();
    Validity validity = batch.getLeafValidity();
    int index = 0;
    try {
      // The decoder returns 0 for a null.
      index = validity.hasNulls() ? 0 : copyValidIntegers(batch, ids, count);
      for (; index < count; index++) {
        if (validity.isNull(index)) {
          throw Arguments.createError("the id is null");
        }
        ids[index] = convertValue(batch, index);
      }
    } catch (RoostException error) {
      throw Arguments.createError(
          "%s, row %d: %s".formatted(partName, firstRowNumber + index, error.getMessage()));
    }
    return count;
  }

  /** Returns {@code count} if the whole batch was converted, and 0 otherwise. */
  private int copyValidIntegers(ColumnReader batch, int[] ids, int count) {
    long combinedBits = 0;
    switch (encoding) {
      case INT32, UINT32 -> {
        System.arraycopy(batch.getInts(), 0, ids, 0, count);
        for (int index = 0; encoding == Encoding.INT32 && index < count; index++) {
          combinedBits |= ids[index];
        }
      }
      case INT64, UINT64 -> {
        long[] values = batch.getLongs();
        for (int index = 0; index < count; index++) {
          combinedBits |= values[index];
          ids[index] = (int) values[index];
        }
      }
      case BIG_ENDIAN, STRING -> {
        return 0;
      }
    }
    return combinedBits >>> Integer.SIZE == 0 ? count : 0;
  }

  private int convertValue(ColumnReader batch, int index) {
    return switch (encoding) {
      case INT32 -> Ids.checkId("the id", batch.getInts()[index]);
      case UINT32 -> batch.getInts()[index];
      case INT64 -> Ids.checkId("the id", batch.getLongs()[index]);
      case UINT64 -> Fields.parseId(Long.toUnsignedString(batch.getLongs()[index]));
      case BIG_ENDIAN, STRING -> {
        int[] offsets = batch.getBinaryOffsets();
        int length = offsets[index + 1] - offsets[index];
        yield encoding == Encoding.STRING
            ? Fields.parseId(
                Fields.trimSpaces(
                    new String(batch.getBinaryValues(), offsets[index], length, UTF_8)))
            : convertDecimal(batch.getBinaryValues(), offsets[index], length);
      }
    };
  }

  /** Converts a big-endian two's complement integer. */
  private static int convertDecimal(byte[] bytes, int offset, int length) {
    if (length == 0) {
      throw Arguments.createError("the decimal id has no bytes");
    }
    long value = 0;
    for (int index = 0; index < length && value <= Ids.MAX_ID; index++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(bytes[offset + index]);
    }
    return bytes[offset] >= 0 && value <= Ids.MAX_ID
        ? (int) value
        : Fields.parseId(new BigInteger(bytes, offset, length).toString());
  }
}
