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

  private static byte[] readFixture(String name) throws IOException {
    return IOUtils.resourceToByteArray("/parquet/" + name + ".parquet");
  }
}
