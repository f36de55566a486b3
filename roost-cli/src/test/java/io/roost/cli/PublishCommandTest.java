package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.TestStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishCommandTest {
  @TempDir Path storeDirectory;
  @TempDir Path directory;
  @AutoClose TestStore server;

  @BeforeEach
  void startStore() {
    server = TestStore.start(storeDirectory);
  }

  @Test
  void ordersLoadsByEventTime() throws IOException {
    Path ids = writeFile("ids.txt", "1\n2\n");
    runCommand(0, "publish a --allow-empty", writeFile("empty.txt", ""));
    runCommand(4, "publish a --as-of 2020-01-02T00:00:00Z", ids);
    runCommand(0, "policy a --event-time");
    runCommand(4, "publish a", ids);
    assertThat(runCommand(2, "publish a --as-of 2020-01-02", ids)).contains("RFC 3339");

    runCommand(0, "publish a --as-of 2020-01-02T00:00:00Z --add", ids);
    assertThat(runCommand(0, "publish a --as-of 2020-01-01T00:00:00Z --remove", ids))
        .contains("a\t3\t2");
    assertThat(runCommand(0, "publish a --as-of 2020-01-01T00:00:00Z", writeFile("old.txt", "3")))
        .contains("a\t4\t3");
    assertThat(runCommand(0, "history a")).contains("roost.as_of=2020-01-01T00:00:00Z");

    runCommand(0, "policy a --no-event-time");
    runCommand(0, "publish a --add", ids);
  }

  @Test
  void anExportThatIsDatedAsDocumentedKeepsAnEventInTransit() throws IOException {
    Matcher example =
        Pattern.compile("The snapshot began at (\\S+),.*\\n.* (--as-of .*)")
            .matcher(Files.readString(Path.of("../docs/event-time.md")).replace("2027-", "2020-"));
    assertThat(example.find()).isTrue();
    runCommand(0, "publish a --allow-empty", writeFile("empty.txt", ""));
    runCommand(0, "policy a --event-time");
    Instant eventTime = Instant.parse(example.group(1)).minusSeconds(60);
    runCommand(0, "publish a --as-of " + eventTime + " --add", writeFile("event.txt", "7"));

    assertThat(runCommand(0, "publish a " + example.group(2), writeFile("export.txt", "1")))
        .contains("a\t3\t2");
  }

  @Test
  void reportsEachOutcomeByItsExitCode() throws IOException {
    Path ids = writeFile("ids.csv", "id\n2\n1\n2\n");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              runCommand(0, "publish a --base 0 --load-id first --json", ids)
                  .strip()
                  .replaceAll("[0-9a-f]{16}", "TAG"))
          .isEqualTo("{\"segment\":\"a\",\"version\":1,\"version_tag\":\"TAG\",\"cardinality\":2}");
    }
    runCommand(3, "publish a --base 0", ids);
    runCommand(4, "publish a --expect-rows 2", ids);
    assertThat(runCommand(2, "publish a", ids, writeFile("bad.txt", "1\n-2")))
        .contains("bad.txt, line 2");
    assertThat(runCommand(2, "publish a", directory.resolve("absent.txt")))
        .contains("no such file");
    assertThat(runCommand(2, "publish a", ids, "--add", ids)).contains("exactly one of");

    assertThat(runCommand(4, "publish a --remove", ids)).contains("the result for a has no ids");

    Path empty = writeFile("empty.txt", "\n");
    assertThat(runCommand(4, "publish a --dry-run --json", empty))
        .contains("\"removed_sample\":[1,2]");
    assertThat(runCommand(0, "publish a --allow-empty", empty)).contains("a\t2\t0");
  }

  @Test
  void refusesAnEmptyInputBesideAnother() throws IOException {
    Path ids = writeFile("export/part-0.txt", "1");
    Path empty = writeFile("export/part-1.txt", "");
    runCommand(0, "publish a", ids.getParent());

    assertThat(runCommand(4, "publish a", ids, empty)).contains("part-1.txt has no ids");
    runCommand(4, "publish a --add", ids, "--add", empty);
    runCommand(4, "publish a --add", ids, "--remove", empty);
    assertThat(runCommand(0, "publish a --allow-empty", ids, empty)).contains("a\t2\t1");
  }

  @Test
  void addsFromAnotherBucketAndAppliesThePolicyToRemovals() throws IOException {
    try (ObjectStore exports =
        StoreLocation.parse("s3://exports", server.getEndpoint().toString()).open()) {
      exports.put("day=1/part-0.txt", "2\n3".getBytes(UTF_8), WriteCondition.NONE);
    }
    Path ids = writeFile("a.txt", "1");
    runCommand(0, "publish a", ids);
    runCommand(0, "policy a --max-removed-share 0");

    assertThat(runCommand(0, "publish a --add s3://exports/day=1/")).contains("a\t2\t3");
    runCommand(4, "publish a --remove", ids);
    runCommand(4, "publish-all", directory);
    assertThat(runCommand(0, "publish a --override-policy --remove", ids)).contains("a\t3\t2");
    assertThat(runCommand(0, "history a")).contains("--remove " + ids, "override_policy=true");
  }

  @Test
  void publishAllContinuesAfterAnInvalidFileAndCanBeRepeated() throws IOException {
    writeFile("a.v2.txt", "1");
    writeFile("b/part-0.csv", "id\n1");
    writeFile("b/part-1.csv", "id\n2");
    writeFile("_SUCCESS", "");
    writeFile("c.txt", "1.5");
    assertThat(runCommand(2, "publish-all --load-id x", directory))
        .contains("c.txt, line 1", "1 of 3 segments failed, 2 succeeded");

    writeFile("c.txt", "1");
    assertThat(runCommand(0, "publish-all --load-id x", directory))
        .contains("a.v2\t1\t1", "b\t1\t2", "c\t1\t1");
  }

  @Test
  void anExportThatPredatesAnAdditionNeedsAllowRemovalsForThatSegment() throws IOException {
    Path export = writeFile("export/a.txt", "1").getParent();
    writeFile("export/b.txt", "1");
    Path additions = writeFile("additions/a.txt", "2").getParent();
    writeFile("additions/b.txt", "2");
    runCommand(0, "publish-all", export);
    assertThat(runCommand(0, "publish-all --add", additions)).contains("a\t2\t2", "b\t2\t2");

    assertThat(runCommand(4, "publish-all", export)).contains("2 of 2 segments failed");
    assertThat(runCommand(2, "publish-all --allow-removals a,typo", export)).contains("typo");
    runCommand(2, "publish-all --add --allow-removals a", export);
    assertThat(runCommand(4, "publish-all --allow-removals a", export))
        .contains("a\t3\t1", "b: guard_refused");
    runCommand(4, "publish b", export.resolve("b.txt"));
    assertThat(runCommand(0, "publish b --allow-removals", export.resolve("b.txt")))
        .contains("b\t3\t1");
    assertThat(runCommand(0, "history b")).contains("allow_removals=true").doesNotContain("links");

    runCommand(0, "publish-all --add", additions);
    assertThat(runCommand(0, "publish-all", export, "--allow-removals"))
        .contains("a\t5\t1", "b\t5\t1");
  }

  @Test
  void anUnfinishedExportFailsOnlyItsOwnSegment() throws IOException {
    writeFile("a.txt", "1");
    writeFile("b/part-0.csv", "1");
    writeFile("b/_temporary/0/part-1.csv", "2");
    assertThat(runCommand(2, "publish-all", directory))
        .contains("unfinished job", "1 of 2 segments failed, 1 succeeded");
    assertThat(runCommand(2, "publish-all", directory.resolve("b"))).contains("unfinished job");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "or.txt", "two words.txt", "notes.md"})
  void publishAllValidatesEveryNameFirst(String fileName) throws IOException {
    writeFile("a.txt", "1");
    writeFile(fileName, "1");

    runCommand(2, "publish-all", directory);
    assertThat(runCommand(0, "list")).isEmpty();
  }

  private Path writeFile(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), content);
  }

  private String runCommand(int expectedExitCode, String command, Object... operands) {
    Object[] storeOptions = {"--store=s3://bucket", "--endpoint=" + server.getEndpoint()};
    String[] arguments =
        Stream.of(command.split(" "), operands, storeOptions)
            .flatMap(Stream::of)
            .map(Object::toString)
            .toArray(String[]::new);
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as("%s", output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
