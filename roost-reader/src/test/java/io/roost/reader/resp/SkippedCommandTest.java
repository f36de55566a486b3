package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SkippedCommandTest {
  @Test
  void endsAtNextCommandForEveryReadSize() {
    String command = "*3\r\n$4\r\nECHO\r\n$0\r\n\r\n$12\r\n*1\r\n$4\r\nPING\r\n";
    byte[] stream = command.repeat(2).getBytes(UTF_8);
    for (int readSize = 1; readSize <= stream.length; readSize++) {
      var skipped = new SkippedCommand("*3\r\n".length(), 3);
      int position = 0;
      for (int end = readSize; end < stream.length + readSize; end += readSize) {
        byte[] input = Arrays.copyOfRange(stream, position, Math.min(end, stream.length));
        position += skipped.skipBytes(new RespCommand(), input, input.length);
        assertThat(skipped.isComplete()).isEqualTo(end >= command.length());
      }
      assertThat(position).isEqualTo(command.length());
    }
  }
}
