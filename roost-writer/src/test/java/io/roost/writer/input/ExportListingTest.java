package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes each file to a directory and to a store, which must be treated alike. */
class ExportListingTest {
  private Instant now = Instant.parse("2027-01-08T00:00:00Z");
  private final ObjectStore store = new InMemoryObjectStore(() -> now).enableShortPages(1);
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, day=1/part-0.parquet, a Delta table",
    ".hoodie/hoodie.properties, 2027/01/08/a.parquet, a Hudi table",
    "metadata/00001-a.gz.metadata.json, data/0101/day=1/a.parquet, an Iceberg table",
    "_spark_metadata/0, day=1/part-0.csv, a Spark streaming table",
    "_temporary/0/part-1.csv, day=1/hour=2/part-0.csv, the output of an unfinished job",
    ".spark-staging-7/part-1.csv, a.csv, the output of an unfinished job"
  })
  void refusesAMarkedDirectoryFromAboveAndFromWithin(String marker, String part, String description)
      throws IOException {
    writeFile("exports/table/" + marker, "");
    Path input = Path.of("exports/table", part);
    writeFile(input.toString(), "");
    for (input = part.contains("/") ? input : input.getParent();
        input != null;
        input = input.getParent()) {
      assertRefused(input.toString(), "exports/table/ is " + description);
    }
  }

  @Test
  void acceptsAnExportBesideATable() throws IOException {
    writeFile("table/_delta_log/0.json", "");
    writeFile("metadata/notes.json", "");
    writeFile("data/part-0.parquet", "");
    assertPartCount("data", 1);
  }

  @Test
  void aSuccessMarkerCoversOnlyTheEarlierParts() throws IOException {
    writeFile("export/_temporary/0/part-1.csv", "");
    writeFile("export/part-0.csv", "");
    Path marker = writeFile("export/_SUCCESS", "");
    assertPartCount("export", 1);

    Files.setLastModifiedTime(marker, FileTime.fromMillis(0));
    assertInvalid(() -> InputResolver.resolvePath(directory), "an unfinished job");
  }

  @Test
  void refusesAnUncommittedDatabricksPart() throws IOException {
    writeFile("export/_started_7", "");
    writeFile("export/part-0-tid-7-a.csv", "");
    assertRefused("export", "its Databricks transaction is unfinished");

    writeFile(
        "export/_committed_7",
        "{\"added\":[\"part-0-tid-7-a.csv\"],\"removed\":[\"vacuumed.csv\"]}");
    assertPartCount("export", 1);
  }

  @ParameterizedTest
  @CsvSource({
    "_SUCCESS, '{\"filenames\":[\"/out/day=1/a.csv\",\"/out/day=2/a.csv\"]}'",
    "users_manifest, '{\"entries\":[{\"url\":\"s3://b/day=1/a.csv\"},{\"url\":\"s3://b/day=2/a.csv\"}]}'",
    "q1-manifest.csv, 's3://b/day=1/a.csv\ns3://b/day=2/a.csv\n'"
  })
  void thePartsMustEqualTheManifest(String name, String content) throws IOException {
    writeFile("export/" + name, content);
    writeFile("export/day=1/a.csv", "");
    assertRefused("export", "'a.csv' is listed in " + name + " but missing");
    writeFile("export/day=2/a.csv", "");
    assertPartCount("export", 2);
    writeFile("export/day=2/b.csv", "");
    assertRefused("export", "b.csv: it is not listed in " + name);
  }

  @Test
  void refusesAMissingDatabricksPartUnlessALaterCommitRemovedIt() throws IOException {
    writeFile("export/_committed_7", "{\"added\":[\"a.csv\",\"b.csv\"],\"removed\":[]}");
    writeFile("export/a.csv", "");
    assertRefused("export", "'b.csv' is listed in _committed_7 but missing");

    writeFile("export/_committed_8", "{\"added\":[],\"removed\":[\"b.csv\"]}");
    assertPartCount("export", 1);
  }

  @ParameterizedTest
  @CsvSource({"-manifest.csv", ".csv.metadata"})
  void theResultsOfTwoQueriesAreTwoInputs(String suffix) throws IOException {
    for (String query : List.of("q1", "q2")) {
      writeFile("export/" + query + ".csv", "");
      writeFile("export/" + query + suffix, "s3://b/" + query + ".csv\n");
    }
    assertRefused("export", "q2.csv: it is not listed in q1" + suffix);
    assertThat(InputResolver.listDataEntries(directory.resolve("export"))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "_SUCCESS, '{\"filenames\":[\"/a'",
    "_committed_7, '{\"added\":['",
    "_metadata, PAR1abcdefgh"
  })
  void refusesATruncatedManifest(String name, String content) throws IOException {
    writeFile("export/a.csv", "");
    writeFile("export/" + name, content);
    assertRefused("export", name + ": ");
  }

  @Test
  void aDataFileMayBeNamedLikeAManifest() throws IOException {
    writeFile("export/passenger-manifest.csv", "id\n1\n");
    writeFile("export/manifest", "1\n2\n");
    assertPartCount("export", 2);
  }

  @Test
  void aSuccessMarkerListsAtMostOneHundredParts() throws IOException {
    for (int index = 0; index <= 100; index++) {
      writeFile("export/" + index + ".csv", "");
    }
    writeFile(
        "export/_SUCCESS",
        IntStream.range(0, 100)
            .mapToObj("\"/%d.csv\""::formatted)
            .collect(Collectors.joining(",", "{\"filenames\":[", "]}")));
    assertPartCount("export", 101);
  }

  @Test
  void needsNoPermissionOutsideTheInput() throws IOException {
    writeFile("export/day=1/a.parquet", "");
    var restricted =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            if (key.startsWith("export/day=1/")) {
              return request.get();
            }
            throw new StoreException(StoreException.Kind.REJECTED, "AccessDenied");
          }
        };
    assertThat(InputResolver.listObjects(restricted, "b", "export/day=1/")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary", "__magic_job-7", ".spark-staging-7", ".hive-staging_7"})
  void anEarlierSuccessMarkerDoesNotCoverALaterPartition(String stagingDirectory)
      throws IOException {
    writeFile("export/day=1/part-0.csv", "");
    writeFile("export/_SUCCESS", "");
    now = now.plusSeconds(60);
    writeFile("export/day=2/part-0.csv", "");
    writeFile("export/" + stagingDirectory + "/0/part-1.csv", "");
    assertPartCount("export/day=1", 1);
    assertRefused("export/day=2", "an unfinished job");
    assertRefused("export/day=2/part-0.csv", "an unfinished job");

    writeFile("export/_SUCCESS", "");
    assertPartCount("export/day=2", 1);
  }

  @ParameterizedTest
  @CsvSource({
    "_SUCCESS, '{\"filenames\":[\"/out/day=2/a.csv\",\"/out/day=2/b.csv\"]}'",
    "manifest, '{\"entries\":[{\"url\":\"s3://b/day=2/a.csv\"},{\"url\":\"s3://b/day=2/b.csv\"}]}'"
  })
  void aPartitionMustHaveThePartsThatAManifestAboveItLists(String name, String content)
      throws IOException {
    writeFile("export/" + name, content);
    writeFile("export/day=1/a.csv", "");
    writeFile("export/day=2/a.csv", "");
    assertPartCount("export/day=1", 1);
    assertRefused("export/day=2", "'b.csv' is listed in " + name + " but missing");

    writeFile("export/day=2/b.csv", "");
    assertPartCount("export/day=2", 2);
  }

  @Test
  void consecutiveSlashesHideNoPartOrMarker() {
    for (String key : List.of("a.csv", "/b.csv", "day=2//c.csv", "day=3//")) {
      store.put("export/" + key, new byte[0], WriteCondition.NONE);
    }
    assertThat(InputResolver.listObjects(store, "b", "export/")).hasSize(3);

    store.put("export//_temporary/0/d.csv", new byte[0], WriteCondition.NONE);
    assertInvalid(() -> InputResolver.listObjects(store, "b", "export/"), "an unfinished job");
  }

  @Test
  void sparkPartsNeedOneFinishedJob() throws IOException {
    writeSparkPart("export/", 0, 1);
    writeSparkPart("export/", 3, 1);
    assertRefused("export", "there is no _SUCCESS");
    assertThat(InputResolver.resolvePath(directory.resolve("export"), false).parts()).hasSize(2);

    writeFile("export/_SUCCESS", "");
    now = now.plusSeconds(60); // A copy writes the marker first.
    writeSparkPart("export/", 4, 1);
    assertPartCount("export", 3);

    writeSparkPart("export/", 0, 2);
    assertRefused("export", "come from two Spark jobs");
  }

  /** A known issue: the same files are a whole copy of a job whose other partitions were empty. */
  @Test
  void expectedFailureACopyInProgressWithItsSuccessMarkerIsRefused() throws IOException {
    for (String prefix : List.of("source/", "copy/")) {
      writeFile(prefix + "_SUCCESS", "");
    }
    writeSparkPart("source/", 0, 1);
    writeSparkPart("source/", 1, 1);
    now = now.plusSeconds(60);
    writeSparkPart("copy/", 0, 1);
    assertPartCount("source", 2);

    assertThatThrownBy(() -> assertRefused("copy", "_SUCCESS"))
        .hasMessageContaining("Expecting code to raise a throwable");
  }

  @Test
  void sparkPartsThatAWildcardNamesNeedOneFinishedJob() throws IOException {
    writeSparkPart("export/", 0, 1);
    assertThat(resolveWildcard()).hasSize(1);
    writeSparkPart("export/", 1, 1);
    assertThatThrownBy(this::resolveWildcard).hasMessageContaining("there is no _SUCCESS");
    writeFile("export/_SUCCESS", "");
    assertThat(resolveWildcard()).hasSize(2);
    writeSparkPart("export/", 0, 2);
    assertThatThrownBy(this::resolveWildcard).hasMessageContaining("come from two Spark jobs");
  }

  private List<Input> resolveWildcard() throws IOException {
    try (var resolver = new InputResolver(null, true);
        var files = Files.list(directory.resolve("export"))) {
      return resolver.resolveInputs(files.map(Path::toString).filter(SparkJobs::isPart).toList());
    }
  }

  @Test
  void aSuccessMarkerDoesNotCoverTheLaterJobOfAnotherPartition() throws IOException {
    writeSparkPart("export/day=1/hour=1/", 0, 1);
    writeFile("export/_SUCCESS", "");
    now = now.plusSeconds(60);
    writeSparkPart("export/day=2/hour=1/", 0, 2);
    assertPartCount("export/day=1", 1);
    assertRefused("export/day=2", "it is newer than");
    assertRefused("export", "it is newer than");

    writeFile("export/_SUCCESS", "");
    assertPartCount("export", 2);
    writeSparkPart("export/other/", 0, 3);
    assertRefused("export", "there is no _SUCCESS");
  }

  @Test
  void shortPagesDropNoPart() {
    for (int index = 0; index < 2100; index++) {
      store.put(
          "export/day=%d/%d.csv".formatted(index % 7, index), new byte[0], WriteCondition.NONE);
    }
    for (int round = 0; round < 5; round++) {
      assertThat(InputResolver.listObjects(store, "b", "export").size()).isEqualTo(2100);
    }
  }

  private void writeSparkPart(String prefix, int partNumber, int jobNumber) throws IOException {
    writeFile("%spart-%05d-%s-c000.csv".formatted(prefix, partNumber, new UUID(0, jobNumber)), "");
  }

  private Path writeFile(String name, String content) throws IOException {
    store.put(name, content.getBytes(UTF_8), WriteCondition.NONE);
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.setLastModifiedTime(Files.writeString(file, content), FileTime.from(now));
  }

  private void assertRefused(String input, String message) {
    assertInvalid(() -> InputResolver.resolvePath(directory.resolve(input)), message);
    assertInvalid(() -> InputResolver.listObjects(store, "b", input), message);
  }

  private void assertPartCount(String input, int expectedCount) {
    assertThat(InputResolver.resolvePath(directory.resolve(input)).parts()).hasSize(expectedCount);
    assertThat(InputResolver.listObjects(store, "b", input)).hasSize(expectedCount);
  }
}
