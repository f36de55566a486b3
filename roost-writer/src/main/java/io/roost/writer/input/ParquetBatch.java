package io.roost.writer.input;

import dev.hardwood.internal.reader.batch.BatchValueForm;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.internal.reader.batch.PlainBytes;
import dev.hardwood.internal.reader.decode.BinaryPageValues;
import dev.hardwood.internal.reader.decode.PageDecoder.DecodedPage;
import dev.hardwood.schema.ColumnSchema;

/** Consecutive rows of a Parquet page. Only the getter of the column's physical type applies. */
final class ParquetBatch {
  /** Copies one value at a time, since every row may repeat one long dictionary entry. */
  private interface Binaries {
    byte[] copyValue(int index);
  }

  private final DecodedPage page;
  private final int start;
  private final int maxDefinitionLevel;
  private final Object values;

  /** The batches of one page must be created in row order. */
  ParquetBatch(ColumnSchema schema, DecodedPage page, int start, int count) {
    this.page = page;
    this.start = start;
    maxDefinitionLevel = schema.maxDefinitionLevel();
    if (page.numeric() == null) {
      values = readBinaries(page.binary(), start, count);
    } else {
      values = BatchValueForm.of(schema).allocate(count);
      page.numeric().copy(start, values, 0, count);
    }
  }

  private static Binaries readBinaries(BinaryPageValues page, int start, int count) {
    if (page.dictionary() != null) {
      int[] entries = new int[count];
      page.copyIds(start, count, entries, null, null, null, 0);
      return index -> page.dictionary().entry(entries[index]);
    }
    var batch = new BinaryBatchValues(count);
    batch.openSegment(null);
    page.copyPlain(
        start,
        count,
        batch.fillStarts(),
        batch.fillEnds(),
        batch.fillBufferIds(),
        0,
        new PlainBytes(batch, page.bytes(start, start + count)));
    return batch::byteArrayAt;
  }

  boolean canHaveNulls() {
    return page.definitionLevels() != null;
  }

  /** A null has the value 0, so only its definition level reveals it. */
  boolean isNull(int index) {
    return canHaveNulls() && page.definitionLevels()[start + index] != maxDefinitionLevel;
  }

  int[] getInts() {
    return (int[]) values;
  }

  long[] getLongs() {
    return (long[]) values;
  }

  float[] getFloats() {
    return (float[]) values;
  }

  double[] getDoubles() {
    return (double[]) values;
  }

  byte[] getBinary(int index) {
    return ((Binaries) values).copyValue(index);
  }
}
