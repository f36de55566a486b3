package io.roost.bench.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.HostPort;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One blocking HTTP/1.1 connection, which adds less latency than the JDK's client. */
final class HttpCaller implements AutoCloseable {
  private static final String LENGTH_HEADER = "content-length:";

  /** The bytes of a request, and the start of its right answer. */
  record Request(String text, String expectedPrefix) {
    static Request createGet(String target, String expectedPrefix) {
      return new Request(
          "GET " + target.replace(' ', '+') + " HTTP/1.1\r\nHost: roost\r\n\r\n", expectedPrefix);
    }

    static Request createPost(String target, String body, String expectedPrefix) {
      String head = "POST " + target + " HTTP/1.1\r\nHost: roost\r\nContent-Length: ";
      return new Request(head + body.length() + "\r\n\r\n" + body, expectedPrefix);
    }
  }

  private final Socket socket = new Socket();
  private final InputStream input;

  HttpCaller(HostPort address) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(address.host(), address.port()));
    input = new BufferedInputStream(socket.getInputStream());
  }

  void sendRequest(Request request) throws IOException {
    socket.getOutputStream().write(request.text().getBytes(UTF_8));
  }

  /** Returns false if the reader refuses {@code request}, and throws if its answer is wrong. */
  boolean tryCall(Request request) throws IOException {
    sendRequest(request);
    int status = readStatus();
    String body = readBody();
    if (status == 429 || status == 503) {
      return false;
    }
    if (!body.startsWith(request.expectedPrefix())) {
      throw new IllegalStateException(
          "expected %.200s, got status %d and %.200s"
              .formatted(request.expectedPrefix(), status, body));
    }
    return true;
  }

  /** Reads the rest of a response. */
  String readBody() throws IOException {
    var body = new StringBuilder();
    int length = -1;
    for (String header = readLine(); !header.isEmpty(); header = readLine()) {
      if (header.regionMatches(true, 0, LENGTH_HEADER, 0, LENGTH_HEADER.length())) {
        length = Integer.parseInt(header.substring(LENGTH_HEADER.length()).strip());
      }
    }
    if (length >= 0) {
      body.append(readText(length));
    } else {
      do {
        length = Integer.parseInt(readLine(), 16);
        body.append(readText(length)).append(readLine());
      } while (length > 0);
    }
    return body.toString();
  }

  int readStatus() throws IOException {
    return Integer.parseInt(readLine(), "HTTP/1.1 ".length(), "HTTP/1.1 200".length(), 10);
  }

  String readText(int byteCount) throws IOException {
    return new String(input.readNBytes(byteCount), UTF_8);
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0) {
        throw new EOFException("the reader closed the connection");
      }
      line.append((char) value);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
