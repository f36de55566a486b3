package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.reader.ReaderServer;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RunningRestoreTest {
  @Test
  @Timeout(60)
  void aReaderAnswersNothingUntilTheRestoreHasFinished() throws Exception {
    var store = new InMemoryObjectStore();
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("vip", IdSet.of(1));
    }
    var guard = new RestoreGuard(store, StoreRetrier.NONE);
    guard.beginRestore("0123456789abcdef");

    try (ReaderServer reader = TestReaders.createReader(store);
        var socket = new Socket(InetAddress.getLoopbackAddress(), reader.getAddress().port());
        var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      sendCommand(socket, "AUTH", TestReaders.TOKEN);
      sendCommand(socket, "GETBIT", "vip", "1");
      assertThat(replies.readLine()).isEqualTo("+OK");
      assertThat(replies.readLine()).startsWith("-").contains("roost restore");
      assertThat(reader.isReady()).isFalse();

      guard.endRestore(0, List.of(), StorageEnvironment.SYSTEM);
      TestReaders.awaitReady(reader);
      sendCommand(socket, "GETBIT", "vip", "1");
      assertThat(replies.readLine()).isEqualTo(":1");
    }
  }

  private static void sendCommand(Socket socket, String... arguments) throws IOException {
    var command = new StringBuilder("*" + arguments.length + "\r\n");
    for (String argument : arguments) {
      command.append("$" + argument.length() + "\r\n" + argument + "\r\n");
    }
    socket.getOutputStream().write(command.toString().getBytes(UTF_8));
  }
}
