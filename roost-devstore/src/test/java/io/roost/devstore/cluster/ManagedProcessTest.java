package io.roost.devstore.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.Polling;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
  @TempDir Path directory;

  @Test
  void serviceIgnoresSighupAndHasTheReportedPid() {
    Path logFile = directory.resolve("service.log");
    var command = new ProcessBuilder("sh", "-c", "kill -HUP $$; echo $$");

    var service = new ManagedProcess("service", 0, null, command, logFile);
    Polling.waitUntil(() -> !service.isAlive());

    assertThat(logFile).hasContent(String.valueOf(service.getPid()));
  }
}
