package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.TestStore;
import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code roost dev} and shell commands through {@code bin/roost}, which must be built. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_DEV", matches = "1")
@Timeout(300)
class DevProcessTest {
  private record Result(int exitCode, String output, String errors) {}

  private final List<Process> processes = new ArrayList<>();

  @TempDir private Path directory;

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  @Test
  void commandsNeedNoFlagsAndReportFailuresByExitCode() throws Exception {
    startDev();
    assertThat(runScript("seq 1000 | roost publish vip - --json | sed -E 's/[0-9a-f]{16}/TAG/'"))
        .isEqualTo(
            new Result(
                0,
                "{\"segment\":\"vip\",\"version\":1,\"version_tag\":\"TAG\",\"cardinality\":1000}",
                ""));
    assertThat(
            runScript("seq 10 | roost publish out - >/dev/null; roost count 'vip EXCLUDING out'"))
        .isEqualTo(new Result(0, "990", ""));
    assertThat(runScript("ROOST_READER= ROOST_TLS_CA= roost export vip --from 999"))
        .usingRecursiveComparison()
        .withEqualsForType(String::matches, String.class)
        .isEqualTo(
            new Result(0, "999\n1000", "versions: \\{\"vip\":1}\nversion tags: [0-9a-f]{16}"));

    assertThat(runScript("echo -1 | roost publish vip -").exitCode()).isEqualTo(2);
    assertThat(runScript("echo 1 | roost publish vip - --base 0").exitCode()).isEqualTo(3);
    assertThat(runScript("roost publish vip - </dev/null").exitCode()).isEqualTo(4);

    Result lostCount = runScript("roost count vip >/dev/full");
    assertThat(lostCount.exitCode()).isOne();
    assertThat(lostCount.errors()).contains("cannot write to standard output");
    assertThat(runScript("seq 1000000 | roost publish large - >/dev/full").exitCode()).isZero();
    assertThat(runScript("set -o pipefail; roost export large | head -1"))
        .isEqualTo(new Result(1, "1", ""));
  }

  @Test
  void publishesAQueryResultWithItsSourceVersions() throws Exception {
    startDev();
    String script =
        """
        set -e -o pipefail
        { seq 3 3 9000000; seq 4294000000 1000 4294967295; } >all.txt
        seq 2 2 300000 >out.txt
        roost publish all all.txt >/dev/null
        roost publish out out.txt >/dev/null
        roost publish audience --from-query 'all EXCLUDING out' >/dev/null
        roost export audience | cmp - <(grep -vxFf out.txt all.txt)
        roost history audience
        """;
    Result result = runScript(script);
    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.output()).contains("source_versions=all@1 out@1");
  }

  @Test
  void neverCombinesTheDevClusterWithAnotherStoreOrReader() throws Exception {
    startDev();
    try (TestStore otherStore = TestStore.start(directory.resolve("other"))) {
      String storeVariables =
          "export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test ROOST_STORE=s3://other ROOST_ENDPOINT="
              + otherStore.getEndpoint()
              + "; ";
      String otherAddress = otherStore.getEndpoint().getAuthority();
      assertThat(
              runScript(
                      "seq 5 | roost publish vip -; "
                          + storeVariables
                          + "seq 9 | roost publish vip -")
                  .exitCode())
          .isZero();

      for (String script :
          List.of(
              storeVariables + "roost publish copy --from-query vip",
              storeVariables + "roost count vip",
              "roost publish copy --from-query vip --reader " + otherAddress,
              "seq 3 | ROOST_READER=" + otherAddress + " roost publish vip -")) {
        Result result = runScript(script);
        assertThat(result.exitCode()).as("%s: %s", script, result).isEqualTo(2);
        assertThat(result.errors()).contains("not part of the running `roost dev`");
      }
    }
    String devReader = "localhost:$(grep -m 1 ^reader dev.out | grep -oE ':[0-9]+' | tr -d :)";
    assertThat(runScript("roost publish copy --from-query vip --reader " + devReader).output())
        .endsWith("copy\t1\t5");
  }

  @Test
  void servicesStopWithTheCommandAndTheDataDirectorySurvives() throws Exception {
    Process dev = startDev();
    assertThat(runScript("seq 5 | roost publish vip -").exitCode()).isZero();
    assertThat(runScript("exec roost dev --port 0").errors()).contains("another `roost dev`");
    List<ProcessHandle> services = dev.children().filter(DevProcessTest::isJava).toList();
    assertThat(services).hasSize(4);

    dev.destroy();
    dev.waitFor();
    assertThat(services).noneMatch(ProcessHandle::isAlive);
    assertThat(runScript("roost list").errors()).contains("no store is selected");

    startDev();
    assertThat(runScript("roost count vip")).isEqualTo(new Result(0, "5", ""));
  }

  private static boolean isJava(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java");
  }

  private Process startDev() throws IOException, InterruptedException {
    Process dev = startScript("exec roost dev --port 0 --data-directory data", "dev");
    while (!readFile("dev.out").contains("Ready.")) {
      assertThat(dev.isAlive()).as(readFile("dev.err")).isTrue();
      Thread.sleep(100);
    }
    return dev;
  }

  private Result runScript(String script) throws IOException, InterruptedException {
    int exitCode = startScript(script, "script").waitFor();
    return new Result(exitCode, readFile("script.out"), readFile("script.err"));
  }

  private Process startScript(String script, String outputName) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder("bash", "-c", script)
            .directory(directory.toFile())
            .redirectOutput(directory.resolve(outputName + ".out").toFile())
            .redirectError(directory.resolve(outputName + ".err").toFile());
    Map<String, String> variables = command.environment();
    variables.keySet().removeIf(name -> name.matches("AWS_.*|ROOST_.*|.*JAVA.*_OPTIONS"));
    variables.put("PATH", LocalCluster.findLauncher().getParent() + ":" + variables.get("PATH"));
    variables.put("XDG_STATE_HOME", directory.resolve("state").toString());
    variables.put("ROOST_SKIP_BUILD", "1");
    variables.put("AWS_EC2_METADATA_DISABLED", "true");
    processes.add(command.start());
    return processes.getLast();
  }

  private String readFile(String name) throws IOException {
    return Files.readString(directory.resolve(name)).strip();
  }
}
