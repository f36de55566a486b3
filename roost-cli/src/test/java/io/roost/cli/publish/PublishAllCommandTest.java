package io.roost.cli.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PublishAllCommandTest {
  @TempDir Path directory;
  @AutoClose final InMemoryObjectStore store = new InMemoryObjectStore();
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"opted-out.eu", "opted-out.eu.gz", "opted-out.bak"})
  void refusesASuffixThatMayBelongToTheSegmentName(String fileName) throws IOException {
    Files.writeString(directory.resolve(fileName), "1\n");

    assertThatThrownBy(() -> runCommand(store, directory.toString(), "--format=text"))
        .hasMessageContaining("could name the segment 'opted-out' or 'opted-out.")
        .hasMessageContaining("pass --extension");
  }

  @ParameterizedTest
  @ValueSource(strings = {".export", "EXPORT"})
  void removesADeclaredExtension(String extension) throws IOException {
    Files.writeString(directory.resolve("vip.eu.export"), "1\n");

    runCommand(store, directory.toString(), "--format=text", "--json", "--extension=" + extension);

    assertThat(output.toString()).contains("\"segment\":\"vip.eu\"");
  }

  @ParameterizedTest
  @CsvSource({
    "vip, vip",
    "vip.dat, vip",
    "vip.eu.TXT, vip.eu",
    "vip.snappy.parquet, vip",
    "vip.br.parquet, vip.br"
  })
  void removesOnlyKnownExtensions(String fileName, String expectedSegment) throws IOException {
    Files.writeString(directory.resolve(fileName), "1\n");

    runCommand(store, directory.toString(), "--format=text", "--json");

    assertThat(output.toString()).contains("\"segment\":\"" + expectedSegment + "\"");
  }

  @Test
  void stopsAfterAnUnknownOutcome() throws IOException {
    Files.writeString(directory.resolve("a.txt"), "1\n");
    Files.writeString(directory.resolve("b.txt"), "1\n");
    var failingStore =
        new InterceptingObjectStore(store) {
          private volatile boolean hasCommitted;

          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            if (hasCommitted && operation == Operation.PUT && key.startsWith("catalog/")) {
              throw new StoreException(StoreException.Kind.REJECTED, "AccessDenied");
            }
            if (operation == Operation.PUT && key.startsWith("pointers/")) {
              hasCommitted = true;
            }
            return request.get();
          }
        };

    assertThatThrownBy(() -> runCommand(failingStore, directory.toString(), "--parallelism=1"))
        .hasMessageContaining("1 of 2 segments failed, 0 succeeded and 1 were not attempted");
    assertThat(output.toString()).contains("a: outcome_unknown");
  }

  @Test
  void overwritesNoLoadThatIsPublishedDuringTheRunOrBeforeItsRepeat() throws IOException {
    Files.writeString(directory.resolve("a.txt"), "1\n");
    Files.writeString(Files.createDirectory(directory.resolve("b")).resolve("part-0.txt"), "1\n");
    var racingStore =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (operation == Operation.PUT && key.matches("data/../a/.*")) {
              try (var publisher = new Publisher(store)) {
                publisher.publishSegment("b", IdSet.of(1, 2));
              }
            }
            return request.get();
          }
        };

    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(
              () -> runCommand(racingStore, directory.toString(), "--parallelism=1", "--load-id=x"))
          .hasMessageContaining("1 of 2 segments failed, 1 succeeded");
    }
    assertThat(output.toString()).contains("b: conflict");
  }

  @ParameterizedTest
  @CsvSource({"vip.parquet, vip", "vip.eu.csv.gz, vip.eu", "vip.eu, vip.eu"})
  void removesTheFormatExtensionOfADirectory(String name, String expectedSegment)
      throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("a.txt"), "1\n");

    runCommand(store, directory.toString(), "--json");
    assertThat(output.toString()).contains("\"segment\":\"" + expectedSegment + "\"");

    Files.writeString(directory.resolve(expectedSegment + ".txt"), "2\n");
    assertThatThrownBy(() -> runCommand(store, directory.toString()))
        .hasMessageContaining("both name the segment");
  }

  @Test
  void refusesADirectoryWithAGenericExtension() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("promo.text")).resolve("a.txt"), "1\n");

    assertThatThrownBy(() -> runCommand(store, directory.toString()))
        .hasMessageContaining("the directory 'promo.text' could name the segment 'promo' or");
  }

  @Test
  void acceptsAnUnmarkedSparkExportOnlyWithTheOption() throws IOException {
    Path export = Files.createDirectory(directory.resolve("vip"));
    Files.writeString(export.resolve("part-00000-" + new UUID(0, 1) + "-c000.txt"), "1\n");

    assertThatThrownBy(() -> runCommand(store, directory.toString()))
        .hasMessageContaining("1 of 1 segments failed");
    assertThat(output.toString()).contains("pass --skip-job-check");
    runCommand(store, directory.toString(), "--skip-job-check");
  }

  @Test
  void aPartOfUnknownFormatFailsOnlyItsOwnSegment() throws IOException {
    Files.writeString(directory.resolve("opted-out.txt"), "7\n");
    Files.writeString(Files.createDirectory(directory.resolve("vip")).resolve("a.csv.tmp"), "1\n");

    assertThatThrownBy(() -> runCommand(store, directory.toString()))
        .hasMessageContaining("1 of 2 segments failed, 1 succeeded");
  }

  @Test
  void aLoadIdNeedsTheStartOfEachSegmentThatMayDropAddedIds() throws IOException {
    Files.writeString(directory.resolve("a.txt"), "1\n");
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1));
      publisher.addIds("a", IdSet.of(2), LoadOptions.DEFAULT);
    }

    assertThatThrownBy(
            () -> runCommand(store, directory.toString(), "--load-id=x", "--allow-removals=a"))
        .hasMessageContaining("1 of 1 segments failed");
    assertThat(output.toString()).contains("a: precondition_required");
    runCommand(store, directory.toString(), "--load-id=x", "--allow-removals=a@2", "--json");
    assertThat(output.toString()).contains("\"version\":3");
  }

  @Test
  void refusesAPrefixAsTheDirectory() {
    assertThatThrownBy(() -> runCommand(store, "s3://exports/nightly/"))
        .hasMessageContaining("DIRECTORY must be a local directory");
  }

  private void runCommand(ObjectStore targetStore, String... arguments) {
    var command = new PublishAllCommand();
    var writer = new PrintWriter(output);
    new CommandLine(command).setOut(writer).setErr(writer).parseArgs(arguments);
    assertThat(command.executeCommand(targetStore)).isZero();
  }
}
