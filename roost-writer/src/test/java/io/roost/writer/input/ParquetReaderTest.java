package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.readIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.LongStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetReaderTest {
  /** fastparquet wrote this column of 40,000 categories. */
  @Test
  void readsDictionaryIndexesOf32Bits() throws IOException {
    assertThat(readIds(readFixture("categorical"), "parquet", null))
        .isEqualTo(LongStream.range(100_000, 140_000).toArray());
  }

  /** Spark wrote both files. One has a block that is as long compressed as uncompressed. */
  @Test
  void readsLz4InHadoopFraming() throws IOException {
    assertThat(readIds(readFixture("incompressible.lz4"), "parquet", null))
        .containsExactly(
            87, 176, 290, 292, 317, 381, 389, 406, 422, 439, 441, 473, 579, 594, 624, 661, 671, 696,
            699, 728, 749, 758, 850, 853, 868, 906, 959, 962, 993, 994, 999);
    assertThat(readIds(readFixture("two-ids.lz4"), "parquet", null)).containsExactly(70294, 70295);
  }

  /** pyarrow wrote both files. Only gzip's checksum, or the page's, protects their values. */
  @ParameterizedTest
  @ValueSource(strings = {"three-ids.gzip", "three-ids.crc"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anInvertedBitNeitherChangesAnIdNorHangs(String name) throws IOException {
    byte[] intact = readFixture(name);
    long[] expected = {0x9e3779b9L, 0xdeadbeefL, 0xf1e2d3c4L};
    assertThat(readIds(intact, "parquet", null)).containsExactly(expected);
    for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = intact.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      try {
        assertThat(readIds(damaged, "parquet", null))
            .as("bit %d", bitIndex)
            .containsExactly(expected);
      } catch (RoostException error) {
        assertThat(error.getCode()).as("bit %d", bitIndex).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      }
    }
  }

  @Test
  void refusesAFooterThatCouldExhaustTheHeap(@TempDir Path directory) throws IOException {
    Path path = Files.write(directory.resolve("a.parquet"), readFixture("three-ids.crc"));
    int footerLength = (int) Math.min(Runtime.getRuntime().maxMemory() / 15, Integer.MAX_VALUE);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() + footerLength);
      file.writeInt(Integer.reverseBytes(footerLength));
      file.writeBytes("PAR1");
    }
    assertInvalid(() -> InputReader.readPath(path, InputOptions.DEFAULT), "but the heap allows");
  }

  @Test
  void readsThePaddedPagesAndEmptyFilesOfFastparquet() throws IOException {
    byte[] table = readFixture("fastparquet");
    assertThat(readIds(table, "parquet", "number")).containsExactly(0, 11);
    assertThat(readIds(table, "parquet", "text")).containsExactly(0, 11);
    assertInvalid(() -> readIds(table, "parquet", "nullable"), "row 2: the id is null");
    assertThat(readIds(readFixture("fastparquet-empty"), "parquet", null)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"three-ids.crc", "fastparquet-empty", "categorical"})
  void refusesConcatenatedFiles(String lastName) throws IOException {
    byte[] first = readFixture("three-ids.crc");
    byte[] last = readFixture(lastName);
    byte[] both = ByteBuffer.allocate(first.length + last.length).put(first).put(last).array();
    assertInvalid(() -> readIds(both, "parquet", null), "several Parquet files were concatenated");
  }

  /** The 20,000 rows repeat one string of 1 MB. */
  @Test
  void refusesALongRepeatedValueWithoutCopyingItForEveryRow() throws IOException {
    byte[] table = readFixture("long-entry");
    assertInvalid(() -> readIds(table, "parquet", null), "row 1: the id must be");
  }

  /** fastparquet wrote one padded page of 544 MB, over a quarter of the tests' heap. */
  @Test
  void readsAPageOf68MillionValues() throws IOException {
    assertThat(readIds(readFixture("fastparquet-large-page"), "parquet", null))
        .containsExactly(7, 9);
  }

  /** With {@code has_nulls="infer"}, only the column {@code number} has no definition levels. */
  @ParameterizedTest
  @ValueSource(strings = {"number", "object", "text"})
  void readsTheBooleanRepetitionTypesOfFastparquet(String column) throws IOException {
    assertThat(readIds(readFixture("fastparquet-infer"), "parquet", column))
        .containsExactly(4, 266, 300, 400, 500);
  }

  @Test
  void refusesAColumnWithoutARepetitionType() throws IOException {
    // The field repetition_type becomes type_length.
    byte[] damaged = replaceBytes(readFixture("decimal"), "250218026964", "150228026964");
    assertInvalid(() -> readIds(damaged, "parquet", null), "has no repetition_type");
  }

  /** The 1,000 values of {@code long} share a prefix of 100,000 spaces. */
  @Test
  void limitsTheExpansionOfSharedPrefixes() throws IOException {
    byte[] table = readFixture("shared-prefix");
    assertThat(readIds(table, "parquet", "short")).containsExactly(4000000007L, 4000000009L);
    assertInvalid(() -> readIds(table, "parquet", "long"), "DELTA_BYTE_ARRAY page are too long");
  }

  @Test
  void doesNotParseLongPandasMetadata() throws IOException {
    byte[] table = IOUtils.resourceToByteArray("/parquet/long-metadata.parquet.gz");
    assertInvalid(() -> readIds(table, "parquet", null), "pandas metadata over 262144 characters");
    assertThat(readIds(table, "parquet", "id")).containsExactly(7);
  }

  /** The column is DECIMAL(5, 2), and stores 7.00 as the INT32 700. */
  @Test
  void refusesAScaleWithAnInvalidDecimalType() throws IOException {
    byte[] intact = readFixture("decimal");
    assertThat(readIds(intact, "parquet", null)).containsExactly(7);
    // Both precision fields become 21, which an INT32 cannot hold.
    byte[] damaged = replaceBytes(intact, "1504150a", "1504152a");
    assertInvalid(() -> readIds(damaged, "parquet", null), "the scale 2, but no valid DECIMAL");
  }

  @Test
  void refusesAPageThatDeclaresMoreBytesThanItsColumnChunk() throws IOException {
    byte[] intact = readFixture("long-page");
    assertThat(readIds(intact, "parquet", null)).containsExactly(7);
    // The page's uncompressed_page_size grows from 8 MiB to 16 MiB.
    byte[] damaged = replaceBytes(intact, "15001592808008", "15001592808010");
    assertInvalid(() -> readIds(damaged, "parquet", null), "extends beyond its column chunk");
  }

  private static byte[] replaceBytes(byte[] bytes, String targetHex, String replacementHex) {
    return HexFormat.of()
        .parseHex(HexFormat.of().formatHex(bytes).replace(targetHex, replacementHex));
  }

  private static byte[] readFixture(String name) throws IOException {
    return IOUtils.resourceToByteArray("/parquet/" + name + ".parquet");
  }
}
