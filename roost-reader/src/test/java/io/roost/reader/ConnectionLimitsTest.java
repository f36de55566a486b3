package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Listener;
import io.roost.reader.net.Session;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ConnectionLimitsTest {
  private static final int TLS_RECORD_BYTES = 16_000;

  /** Holds one partial record of {@link #TLS_RECORD_BYTES}, but not two. */
  private static final int TLS_BUDGET_BYTES = 30_000;

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("test", 1);

  @TempDir private Path directory;

  @AfterEach
  void stopEventLoops() throws InterruptedException {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @Test
  void appliesBackPressureInsteadOfBufferingReplies() throws Exception {
    String payload = "x".repeat(10_000);
    long commandCount = 4 * ReaderFleet.MEMORY.networkBytes() / payload.length();
    try (var fleet = new ReaderFleet();
        var executor = Executors.newSingleThreadExecutor();
        var socket = new TextSocket(fleet.startReader().getAddress())) {
      Future<?> sender =
          executor.submit(() -> {
            for (long index = 0; index < commandCount; index++) {
              socket.sendText(TextSocket.encodeCommand("ECHO", payload));
            }
            return null;
          });
      assertThatThrownBy(() -> sender.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(java.util.concurrent.TimeoutException.class);
      for (long index = 0; index < commandCount; index++) {
        assertThat(socket.readLine() + socket.readLine()).isEqualTo("$10000" + payload);
      }
    }
  }

  @Test
  void answersRequestThatArrivesWithEndOfInput() throws Exception {
    try (var fleet = new ReaderFleet()) {
      HostPort address = fleet.startReader().getAddress();
      for (int index = 0; index < 100; index++) {
        try (var socket = new TextSocket(address)) {
          socket.sendText("PING\r\n");
          socket.shutdownOutput();
          assertThat(socket.readRemainingLines()).isEqualTo("+PONG");
        }
      }
    }
  }

  @Test
  void refusesConnectionOverLimitWithRetryHint() throws Exception {
    HostPort address = startListener(new Listener.Settings(1, 1 << 20, null));
    try (var first = new TextSocket(address);
        var second = new TextSocket(address)) {
      first.sendText("text\n");
      second.sendText("text\n");
      assertThat(first.readLine()).isEqualTo("text");
      assertThat(second.readRemainingLines()).isEqualTo("OVERLOADED 1000");
    }
  }

  @Test
  void refusesEveryConnectionOfABurstFarOverTheLimit() throws Exception {
    HostPort address = startListener(new Listener.Settings(0, 1 << 20, null));
    var sockets = new ArrayList<TextSocket>();
    try {
      // Each group fits in the smallest accept queue, and is accepted with its requests complete.
      for (int group = 0; group < 6; group++) {
        eventLoops
            .submit(() -> {
              for (int index = 0; index < 100; index++) {
                sockets.add(new TextSocket(address));
                sockets.getLast().sendText("text\n");
              }
              return null;
            })
            .get();
        for (TextSocket socket : sockets.subList(100 * group, sockets.size())) {
          assertThat(socket.readRemainingLines()).isEqualTo("OVERLOADED 1000");
        }
      }
    } finally {
      for (TextSocket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"/healthz, 200", "/v1/contains?q=even&id=2, 429"})
  void answersOnlyTheLivenessProbeOverTheLimit(String target, int expectedStatus) throws Exception {
    try (var fleet = new ReaderFleet();
        var listener = createListener(new Listener.Settings(0, 1 << 20, null));
        var socket = new TextSocket(new HostPort("127.0.0.1", listener.getPort()))) {
      ReaderServer reader = fleet.startReader();
      socket.sendText("GET " + target + " HTTP/1.1\r\n\r\nGET /v1/segments HTTP/1.1\r\n\r\n");
      listener.startAccepting(
          () -> new ProtocolSelector(reader.getServices(), reader.getHttpApi()), () -> {});

      assertThat(socket.readRemainingLines())
          .startsWith("HTTP/1.1 " + expectedStatus)
          .containsOnlyOnce("HTTP/1.1");
    }
  }

  @Test
  void closesIdleExcessConnectionsThatHoldEverySlot() throws Exception {
    var certificate = TestCertificate.createIn(directory);
    HostPort address =
        startListener(new Listener.Settings(0, 1 << 20, certificate.createServerContext()));
    var sockets = new ArrayList<Socket>();
    try {
      // Without an early close, the first socket stays open until its handshake timeout of 10 s.
      Future<?> deadline = eventLoops.schedule(() -> {}, 9, TimeUnit.SECONDS);
      for (int index = 0; index < 256; index++) {
        sockets.add(new Socket(address.host(), address.port()));
      }
      sockets.getFirst().getInputStream().transferTo(OutputStream.nullOutputStream());

      assertThat(deadline.isDone()).isFalse();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** An outage must not withhold the error. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoReplyAfterAFatalErrorThatWaitsInTheReplyBacklog(boolean isOutage) throws Exception {
    var lateReplyHandled = new CompletableFuture<Void>();
    try (var listener = createListener(new Listener.Settings(1, 1 << 30, null));
        var socket = new TextSocket(new HostPort("127.0.0.1", listener.getPort()))) {
      listener.startAccepting(
          () -> (connection, _) -> new BackloggedSession(connection, lateReplyHandled, !isOutage),
          () -> {});
      socket.sendText("ab");
      lateReplyHandled.get();

      assertThat(socket.readLine().length()).isEqualTo(BackloggedSession.REPLY_BYTES);
      assertThat(socket.readRemainingLines()).isEqualTo("OVERLOADED");
    }
  }

  @Test
  void replacesPartialReplyWithRefusalWhenAllocationFails() throws Exception {
    try (var socket = new TextSocket(startListener(new Listener.Settings(1, 1 << 20, null)))) {
      socket.sendText("!");
      assertThat(socket.readRemainingLines()).matches("OVERLOADED [1-9]\\d*");
    }
  }

  @Test
  void chargesPartialTlsRecords() throws Exception {
    var certificate = TestCertificate.createIn(directory);
    HostPort address = startTlsListener(certificate);
    try (var first = sendPartialRecord(address, certificate);
        var _ = sendPartialRecord(address, certificate)) {
      assertThat(first.readRemainingLines()).startsWith("OVERLOADED");
    }
  }

  @Test
  void chargesPartialHandshakeMessages() throws Exception {
    var certificate = TestCertificate.createIn(directory);
    HostPort address = startTlsListener(certificate);
    // A whole record of 12,288 bytes starts a ClientHello of 28,672 bytes.
    byte[] record = Arrays.copyOf(HexFormat.of().parseHex("1603013000" + "01007000"), 5 + 12_288);
    try (var first = sendPartialRecord(address, certificate);
        var second = new Socket(address.host(), address.port())) {
      second.getOutputStream().write(record);
      assertThat(first.readRemainingLines()).startsWith("OVERLOADED");
    }
  }

  private static TextSocket sendPartialRecord(HostPort address, TestCertificate certificate)
      throws IOException {
    var socket = new TextSocket(new TruncatingSocket(), address, certificate.createClientContext());
    socket.sendText("text\n");
    assertThat(socket.readLine()).isEqualTo("text");
    socket.sendText("x".repeat(TLS_RECORD_BYTES));
    return socket;
  }

  private HostPort startTlsListener(TestCertificate certificate) {
    return startListener(
        new Listener.Settings(2, TLS_BUDGET_BYTES, certificate.createServerContext()));
  }

  private Listener createListener(Listener.Settings settings) {
    return new Listener(new HostPort("127.0.0.1", 0).toSocketAddress(), eventLoops, settings);
  }

  private HostPort startListener(Listener.Settings settings) {
    var listener = createListener(settings);
    listener.startAccepting(() -> (connection, _) -> new EchoSession(connection), () -> {});
    return new HostPort("127.0.0.1", listener.getPort());
  }

  /** Omits the last byte of each write of more than {@link #TLS_RECORD_BYTES}. */
  private static final class TruncatingSocket extends Socket {
    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          out.write(bytes, offset, length > TLS_RECORD_BYTES ? length - 1 : length);
        }
      };
    }
  }

  /** Fills the socket for the request "a", and fails at the next one while a reply is pending. */
  private record BackloggedSession(
      Connection connection,
      CompletableFuture<Void> lateReplyHandled,
      boolean canSendDelayedReplies)
      implements Session {
    static final int REPLY_BYTES = 32 << 20;

    @Override
    public void decode(ByteBuf input) {
      if (input.readByte() == 'a') {
        connection.getOutput().writeZero(REPLY_BYTES).writeByte('\n');
        return;
      }
      connection.execute(
          () -> {
            connection.getOutput().writeCharSequence(" late reply", UTF_8);
            lateReplyHandled.complete(null);
          },
          () -> lateReplyHandled.complete(null));
      throw new RoostException(ErrorCode.OVERLOADED, "injected refusal");
    }

    @Override
    public boolean needsReplyBacklog() {
      return true;
    }

    @Override
    public boolean isBlocked() {
      return false;
    }

    @Override
    public int getRetainedBytes() {
      return 0;
    }

    @Override
    public void writeFatalError(RoostException error) {
      connection.getOutput().writeCharSequence(error.getCode().name(), UTF_8);
    }

    @Override
    public void close() {}
  }

  /** Fails an allocation after it has echoed an exclamation mark. */
  private record EchoSession(Connection connection) implements Session {
    @Override
    public void decode(ByteBuf input) {
      if (connection.getOutput().writeBytes(input).getByte(0) == '!') {
        throw new OutOfMemoryError("injected failure");
      }
    }

    @Override
    public boolean isBlocked() {
      return false;
    }

    @Override
    public int getRetainedBytes() {
      return 0;
    }

    @Override
    public void writeFatalError(RoostException error) {
      connection
          .getOutput()
          .writeCharSequence(error.getCode() + " " + error.getRetryAfterMillis(), UTF_8);
    }

    @Override
    public void close() {}
  }
}
