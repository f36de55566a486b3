package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Waits for the reader's write timeout of 60 s. It is a class of its own to run beside others. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedPipelineTest {
  @AutoClose private final ReaderFleet fleet = new ReaderFleet();

  @Test
  void pipelineThatIsSentBeforeAnyReplyIsReadGetsOneReplyForEachCommand() throws Exception {
    String padding = "x".repeat(10_000);
    int commandCount = 9000;
    try (var socket = new TextSocket(fleet.startReader().getAddress())) {
      for (int index = 0; index < commandCount; index++) {
        socket.sendText(TextSocket.encodeCommand("ECHO", index + padding));
      }

      int refusalCount = 0;
      for (int index = 0; index < commandCount; index++) {
        String header = socket.readLine();
        if (header.startsWith("$")) {
          assertThat(socket.readLine()).isEqualTo(index + padding);
        } else {
          assertThat(header).matches("-TRYAGAIN overloaded retry_after_ms=.*shorter pipelines");
          refusalCount++;
        }
      }
      assertThat(refusalCount).isStrictlyBetween(0, commandCount);
      assertThat(socket.executeCommand("PING")).isEqualTo("+PONG");
    }
  }
}
