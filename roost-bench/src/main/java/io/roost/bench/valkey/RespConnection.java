package io.roost.bench.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.protocol.HostPort;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.List;

/**
 * A blocking, pipelining RESP2 connection for commands that return integers. It costs far less than
 * a client library, so the server is what limits a run. Not thread-safe.
 */
final class RespConnection implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final byte[] LINE_END = {'\r', '\n'};

  private final Socket socket = new Socket();
  private final OutputStream output;
  private final InputStream input;

  RespConnection(HostPort address) throws IOException {
    socket.connect(address.toSocketAddress());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    output = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    input = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
  }

  /** Buffers a command. Each argument is a {@code byte[]}, or is sent as its text. */
  void writeCommand(List<?> arguments) throws IOException {
    output.write(("*" + arguments.size() + "\r\n").getBytes(US_ASCII));
    for (Object argument : arguments) {
      byte[] bytes = argument instanceof byte[] raw ? raw : argument.toString().getBytes(US_ASCII);
      output.write(("$" + bytes.length + "\r\n").getBytes(US_ASCII));
      output.write(bytes);
      output.write(LINE_END);
    }
  }

  void flush() throws IOException {
    output.flush();
  }

  long readInteger() throws IOException {
    return readNumber(':');
  }

  /** Reads an array of 0s and 1s. */
  boolean[] readBits() throws IOException {
    boolean[] bits = new boolean[(int) readNumber('*')];
    for (int index = 0; index < bits.length; index++) {
      bits[index] = readInteger() != 0;
    }
    return bits;
  }

  private long readNumber(char expectedType) throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException(socket.getRemoteSocketAddress() + " closed the connection");
      }
      line.append((char) next);
    }
    if (line.charAt(0) != expectedType) {
      throw new IOException("expected a reply of type '" + expectedType + "', got " + line);
    }
    return Long.parseLong(line, 1, line.length() - 1, 10);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** A check over a connection. */
  interface Check {
    boolean[] checkIds(RespConnection connection, long[] ids) throws IOException;
  }

  static CheckSession openSession(HostPort address, Check check) throws IOException {
    var connection = new RespConnection(address);
    return new CheckSession() {
      @Override
      public boolean[] checkIds(long[] ids) throws IOException {
        return check.checkIds(connection, ids);
      }

      @Override
      public void close() throws IOException {
        connection.close();
      }
    };
  }
}
