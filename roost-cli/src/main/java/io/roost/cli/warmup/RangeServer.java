package io.roost.cli.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.storage.VirtualThreads;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreLocation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers the ranged GETs of the S3 client from {@code store}, on a loopback port. */
final class RangeServer implements AutoCloseable {
  private static final Pattern RANGE = Pattern.compile("(?i)range: *bytes=(\\d+)-(\\d+)");

  private final ObjectStore store;
  private final ServerSocket listener;

  /** Random, so that other local processes cannot form a valid request. */
  private final String bucket = UUID.randomUUID().toString();

  RangeServer(ObjectStore store) throws IOException {
    this.store = store;
    listener = new ServerSocket(0, 0, InetAddress.ofLiteral(SampleFleet.HOST));
    VirtualThreads.startThread(this::acceptConnections);
  }

  StoreLocation getLocation() {
    String endpoint = "http://" + SampleFleet.HOST + ":" + listener.getLocalPort();
    return StoreLocation.parse("s3://" + bucket, endpoint).withCredentials("warm-up", "warm-up");
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        VirtualThreads.startThread(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // close() was called.
    }
  }

  private void serveConnection(Socket socket) {
    String prefix = "GET /" + bucket + "/";
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      for (String line; (line = input.readLine()) != null && line.startsWith(prefix); ) {
        String key = line.substring(prefix.length(), line.lastIndexOf(' '));
        for (String header; (header = input.readLine()) != null && !header.isEmpty(); ) {
          Matcher range = RANGE.matcher(header);
          if (range.matches()) {
            int firstOffset = Integer.parseInt(range.group(1));
            int lastOffset = Integer.parseInt(range.group(2));
            writeRange(socket.getOutputStream(), key, firstOffset, lastOffset);
          }
        }
      }
    } catch (IOException | StoreException _) {
      // The client has cancelled its read, or sees the closed connection as a failed one.
    }
  }

  private void writeRange(OutputStream output, String key, int firstOffset, int lastOffset)
      throws IOException {
    byte[] body = new byte[lastOffset - firstOffset + 1];
    store.getRange(key, firstOffset, MemorySegment.ofArray(body));
    String head =
        "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes "
            + (firstOffset + "-" + lastOffset)
            + ("/*\r\nContent-Length: " + body.length + "\r\n\r\n");
    output.write(head.getBytes(US_ASCII));
    output.write(body);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
