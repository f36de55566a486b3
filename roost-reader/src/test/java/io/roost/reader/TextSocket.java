package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.HostPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** A blocking socket that exchanges protocol text with a reader. */
final class TextSocket implements AutoCloseable {
  private final Socket socket;
  private final BufferedReader input;

  TextSocket(HostPort address) throws IOException {
    this(new Socket(), address, null);
  }

  /** Connects {@code transport}, and uses TLS over it unless {@code tls} is null. */
  TextSocket(Socket transport, HostPort address, SSLContext tls) throws IOException {
    transport.setReceiveBufferSize(16 << 10);
    transport.setTcpNoDelay(true);
    transport.setSoTimeout(60_000);
    transport.connect(address.toSocketAddress());
    socket =
        tls == null
            ? transport
            : tls.getSocketFactory().createSocket(transport, address.host(), address.port(), true);
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  static String encodeCommand(String... arguments) {
    return Stream.of(arguments)
        .map(argument -> "$" + argument.getBytes(UTF_8).length + "\r\n" + argument + "\r\n")
        .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  /** Sends a RESP command and returns the first line of its reply. */
  String executeCommand(String... arguments) throws IOException {
    sendText(encodeCommand(arguments));
    return readLine();
  }

  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  String readLine() throws IOException {
    return input.readLine();
  }

  /** Reads until the reader closes the connection, and joins the lines with spaces. */
  String readRemainingLines() {
    return input.lines().collect(Collectors.joining(" "));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
