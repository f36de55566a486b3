package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.listIds;
import static io.roost.writer.input.TestInputs.readIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.roost.bitmap.IdSet;
import io.roost.protocol.Ids;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.WriteCondition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class InputReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void concatenatedMembersAreReadAndEveryTruncationFails(String extension) throws IOException {
    byte[] first = compressText("1\n", extension);
    byte[] second = compressText("2\n", extension);
    byte[] both = ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    Path file = Files.write(directory.resolve("ids.txt." + extension), both);
    assertThat(readDirectory()).containsExactly(1, 2);

    for (int length = 0; length < both.length; length++) {
      if (length != first.length) {
        Files.write(file, Arrays.copyOf(both, length));
        assertInvalid(this::readDirectory, file.toString());
      }
    }
    both[first.length] ^= 1;
    Files.write(file, both);
    assertInvalid(this::readDirectory, file.toString());
  }

  @Test
  void directoriesAndPrefixesSkipOnlyMetadata() throws IOException {
    var store = new InMemoryObjectStore();
    Map<String, String> files =
        Map.of(
            "a.csv",
            "id\n3\n",
            "_day=1/b.CSV",
            "id\n1\n3\n",
            "c.txt",
            "2",
            "empty.csv",
            "",
            "_SUCCESS",
            "x",
            ".a.csv.crc",
            "x",
            "_temporary/0/a.csv",
            "9");
    for (Map.Entry<String, String> file : files.entrySet()) {
      Path path = directory.resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.writeString(path, file.getValue());
      store.put("export/" + file.getKey(), file.getValue().getBytes(UTF_8), WriteCondition.NONE);
    }
    store.put("export-old/a.csv", "9".getBytes(UTF_8), WriteCondition.NONE);

    assertThat(readDirectory()).containsExactly(1, 2, 3);
    assertThat(InputReader.readPath(directory, InputOptions.DEFAULT).rowCount()).isEqualTo(4);
    assertThat(readParts(InputResolver.listObjects(store, "b", "export"))).containsExactly(1, 2, 3);
    assertThat(readParts(InputResolver.listObjects(store, "b", "export/a.csv"))).containsExactly(3);
    assertInvalid(() -> InputResolver.listObjects(store, "b", "exp"), "no such object");
    assertInvalid(() -> InputResolver.listObjects(store, "b", "export/*.csv"), "wildcards");
  }

  @Test
  void anObjectIsReadAcrossRangesUnlessItWasReplaced() throws IOException {
    var store = new InMemoryObjectStore();
    store.put("a.txt", ("123456789\n".repeat(900_000) + "5").getBytes(UTF_8), WriteCondition.NONE);
    List<InputPart> parts = InputResolver.listObjects(store, "b", "");
    assertThat(readParts(parts)).containsExactly(5, 123456789);

    store.put("a.txt", "987654321\n".repeat(900_001).getBytes(UTF_8), WriteCondition.NONE);
    assertInvalid(() -> readParts(parts), "changed during the load");
  }

  @Test
  void aPartWithAnUnknownExtensionOrAnotherHeaderFails() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id\n1\n");
    Files.writeString(directory.resolve("b.csv"), "oops\n2\n");
    assertInvalid(this::readDirectory, "b.csv, line 1: 'oops' is neither an id nor the header");

    Files.writeString(directory.resolve("part-0"), "3\n");
    assertInvalid(this::readDirectory, "part-0: the extension gives no format");
  }

  @Test
  void roaringIsValidatedFromFilesAndStreams() throws IOException {
    RoaringBitmap bitmap = RoaringBitmap.bitmapOf(1, -1);
    ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(bytes);
    Path file = Files.write(directory.resolve("a.roaring"), bytes.array());
    IdSet opened = InputReader.readPath(file, InputOptions.DEFAULT).ids();
    assertThat(listIds(opened)).containsExactly(1, Ids.MAX_ID);
    assertThat(readIds(bytes.array(), "roaring", null)).containsExactly(1, Ids.MAX_ID);

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertInvalid(() -> listIds(opened), "changed during the load");
    Files.write(file, Arrays.copyOf(bytes.array(), bytes.capacity() - 1));
    assertInvalid(this::readDirectory, "a.roaring: ");
  }

  @Test
  void aVirtualThreadDoesNotDecodeItsOwnInput() throws Exception {
    var input =
        InputResolver.resolvePath(
            Files.write(directory.resolve("a.txt.zst"), compressText("1\n", "zst")));
    var decodingThread = new CompletableFuture<Thread>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor
          .submit(() ->
              InputReader.readInputs(
                  List.of(input),
                  InputOptions.DEFAULT,
                  _ -> decodingThread.complete(Thread.currentThread())))
          .get();
    }
    assertThat(decodingThread.resultNow().isVirtual()).isFalse();
  }

  @Test
  void aPartitionKeyMayBeTheIdColumn() throws IOException {
    Path partition = Files.createDirectory(directory.resolve("customer_id=701"));
    Path part = Files.writeString(partition.resolve("a.csv"), "order_count\n5\n");
    assertInvalid(this::readDirectory, "or the partition key 'customer_id'");
    assertThat(InputReader.readPath(directory, new InputOptions(null, "order_count")).rowCount())
        .isOne();
    assertInvalid(() -> countRows(partition), "--column 'order_count'");
    assertInvalid(() -> countRows(part), "--column 'order_count'");

    Files.writeString(part, "5\n");
    assertInvalid(
        () -> InputReader.readPath(directory, new InputOptions(null, "customer_id")),
        "is a partition key");

    Files.writeString(part, "user_id\n5\n");
    assertThat(readDirectory()).containsExactly(5);
  }

  @Test
  void aPartitionKeyThatDiffersBetweenInputsMayBeTheIdColumn() throws IOException {
    Path first = Files.createDirectory(directory.resolve("customer_id=701"));
    Path second = Files.createDirectory(directory.resolve("customer_id=702"));
    Path firstPart = Files.writeString(first.resolve("a.csv"), "5\n");
    Path siblingPart = Files.writeString(first.resolve("b.csv"), "6\n");
    Path secondPart = Files.writeString(second.resolve("a.csv"), "7\n");
    assertInvalid(() -> countRows(first, second), "or the partition key 'customer_id'");
    assertInvalid(() -> countRows(firstPart, secondPart), "or the partition key 'customer_id'");
    assertInvalid(() -> countRows(firstPart, siblingPart), "--column 1");
    assertThat(InputReader.readPath(first, new InputOptions(null, "1")).rowCount()).isEqualTo(2);
  }

  @Test
  void anUnnamedPartitionKeyMayBeTheIdColumn() throws IOException {
    Path partition = Files.createDirectory(directory.resolve("101"));
    Path part = Files.writeString(partition.resolve("part-0.csv"), "age\n42\n");
    assertInvalid(this::readDirectory, "or the directory name 101");
    assertInvalid(() -> countRows(part), "--column 'age'");
    assertThat(InputReader.readPath(directory, new InputOptions(null, "age")).rowCount()).isOne();

    Files.move(part, partition.resolve("vip.csv"));
    assertThat(readDirectory()).containsExactly(42);
  }

  @ParameterizedTest
  @CsvSource({
    "customer=7, day=1, order_id",
    "kunde=7, kunde=8, age",
    "kunde=7, kunde=7, order_id",
    "campaign=7/a, campaign=7/b, number",
    "101/2027-01-08, 101/2027-01-09, number",
    "101/DE, 102/DE, age",
    "101/1/2027-01-08, 102/1/2027-01-08, age",
    "user_id=7, user_id=8, uid",
    "id=7, id=8, account_id",
    "player_id=7, player_id=8, account_id",
    "campaign_id=7, campaign_id=8, customer_id",
    "101/20270108, 102/20270109, age",
    "101/2027, 102/2027, age",
    "101/2027-01-08, 102/2027-01-08, age",
    "20270109, 20270199, age"
  })
  void aNumericPartitionMayBeTheIdColumn(String first, String second, String column)
      throws IOException {
    writePartitions(column, first, second);
    assertInvalid(this::readDirectory, "--column '" + column + "'");
  }

  @ParameterizedTest
  @CsvSource({
    "20270109, 20270110, number",
    "2027/1/9, 2027/12/31, number",
    "snapshot=20270109, snapshot=20270110, number",
    "day=7, day=8, number",
    "is_member=0, is_member=1, customer_id",
    "yyyy=2026/mm=12/dd=31, yyyy=2027/mm=01/dd=01, customerid",
    "2027-01-09/13, 2027-01-09/14, number",
    "2026/2026-12-31, 2027/2027-01-01, number",
    "2026/12/2026-12-31, 2027/01/2027-01-01, number",
    "101/2027-01-08, 102/2027-01-08, customer_id",
    "store=7, store=8, customer_id",
    "account_id=7, account_id=8, user_id",
    "country=DE, country=FR, number"
  })
  void anOrdinaryPartitionNeedsNoOption(String first, String second, String column)
      throws IOException {
    writePartitions(column, first, second);
    assertThat(readDirectory()).containsExactly(42);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/2027-01-08", "/DE"})
  void aNumberMayBeTheIdColumnOfHeaderlessParts(String suffix) throws IOException {
    writePartitions("41", "101" + suffix, "102" + suffix);
    assertInvalid(this::readDirectory, "--column 1,");
    assertInvalid(
        () -> InputReader.readPath(directory, new InputOptions(null, "user_id")), "--column 1,");
    assertInvalid(
        () -> countRows(directory.resolve("101" + suffix), directory.resolve("102" + suffix)),
        "--column 1,");
    assertThat(InputReader.readPath(directory, new InputOptions(null, "1")).rowCount())
        .isEqualTo(4);
  }

  @Test
  void aGeneratedPartHasNoTotal() throws IOException {
    Files.writeString(directory.resolve("part-00000.csv"), "1001\n1002\n1003\n3006\n");
    assertThat(readDirectory()).containsExactly(1001, 1002, 1003, 3006);
  }

  private void writePartitions(String column, String... paths) throws IOException {
    for (String path : paths) {
      Path partition = Files.createDirectories(directory.resolve(path));
      Files.writeString(partition.resolve("part-0.csv"), column + "\n42\n");
    }
  }

  @Test
  void aKeyAboveAnOrdinaryDirectoryIsNoPartition() throws IOException {
    Path export = Files.createDirectories(directory.resolve("run_id=7/exports"));
    assertThat(countRows(Files.writeString(export.resolve("a.txt"), "5\n"))).isOne();
    assertThat(countRows(export)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"eu.csv, us.csv", "1.csv, 2.csv", "eu/part-00000.csv, us/part-00000.csv"})
  void aHeaderOnlyInputOutsideAnExportIsEmpty(String name, String emptyName) throws IOException {
    Path file = directory.resolve(name);
    Path emptyFile = directory.resolve(emptyName);
    Files.createDirectories(file.getParent());
    Files.createDirectories(emptyFile.getParent());
    List<Input> inputs =
        List.of(
            InputResolver.resolvePath(Files.writeString(file, "user_id\n1\n")),
            InputResolver.resolvePath(Files.writeString(emptyFile, "user_id\n")));
    assertThat(InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}).emptyInputNames())
        .containsExactly(emptyFile.toString());
  }

  @Test
  void anEmptyInputIsValidWithTheColumnsOfAnother() throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (String text : List.of("number\n1\n", "number\n", "", "Invalid user id\n")) {
      inputs.add(
          InputResolver.resolvePath(
              Files.writeString(directory.resolve("part-0000" + inputs.size() + ".csv"), text)));
    }
    byte[] parquet = IOUtils.resourceToByteArray("/parquet/fastparquet-empty.parquet");
    inputs.add(
        InputResolver.resolvePath(Files.write(directory.resolve("part-00004.parquet"), parquet)));
    assertThat(InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}).emptyInputNames())
        .containsExactly(inputs.get(2).name(), inputs.get(3).name());
  }

  private static long countRows(Path... paths) {
    List<Input> inputs = Stream.of(paths).map(InputResolver::resolvePath).toList();
    return InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}).rowCount();
  }

  private static byte[] compressText(String text, String extension) throws IOException {
    if (extension.equals("zst")) {
      return Zstd.compress(text.getBytes(UTF_8));
    }
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private long[] readDirectory() throws IOException {
    return listIds(InputReader.readPath(directory, InputOptions.DEFAULT).ids());
  }

  private static long[] readParts(List<InputPart> parts) throws IOException {
    return listIds(
        InputReader.readInputs(List.of(new Input("parts", parts)), InputOptions.DEFAULT, _ -> {})
            .ids());
  }
}
