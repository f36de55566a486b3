package io.roost.storage.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.ChunkedInputStream;
import org.apache.hc.core5.http.impl.io.ContentLengthInputStream;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParser;
import org.apache.hc.core5.http.impl.io.IdentityInputStream;
import org.apache.hc.core5.http.impl.io.SessionInputBufferImpl;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A blocking HTTP/1.1 client connection. One thread uses it at a time. Any thread may close it,
 * which fails the blocked operation; that is how timeouts are applied.
 */
final class HttpConnection implements AutoCloseable {
  private static final Http1Config LIMITS =
      Http1Config.custom().setMaxLineLength(8192).setMaxHeaderCount(200).build();
  private static final int HEAD_BUFFER_LENGTH = 1024;

  /** The length of a TLS record. */
  private static final int COPY_BUFFER_LENGTH = 16 << 10;

  /** Sustains one S3 connection's 90 MB/s at a round trip of 1.4 ms. */
  private static final int LIMITED_RECEIVE_BUFFER_LENGTH = 128 << 10;

  private final SocketChannel channel;
  private final SessionInputBufferImpl inputBuffer =
      new SessionInputBufferImpl(HEAD_BUFFER_LENGTH, LIMITS.getMaxLineLength());
  private final DefaultHttpResponseParser parser = new DefaultHttpResponseParser(LIMITS);
  private InputStream input = InputStream.nullInputStream();
  private OutputStream output = OutputStream.nullOutputStream();
  private boolean isEncrypted;

  /** The {@linkplain ConnectionCheck#getGeneration generation} of its last successful check. */
  @Nullable Long checkedGeneration;

  HttpConnection() throws IOException {
    channel = SocketChannel.open();
  }

  boolean isConnected() {
    return channel.isConnected();
  }

  /**
   * Connects, and with a {@code tlsFactory} verifies that the certificate names {@code host}.
   * {@code timeout} limits each wait for the server.
   */
  void connect(
      String host,
      InetSocketAddress address,
      Duration timeout,
      @Nullable SSLSocketFactory tlsFactory)
      throws IOException {
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    socket.connect(address, timeoutMillis);
    if (tlsFactory != null) {
      var tlsSocket = (SSLSocket) tlsFactory.createSocket(socket, host, address.getPort(), true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      tlsSocket.setSoTimeout(timeoutMillis);
      tlsSocket.startHandshake();
      tlsSocket.setSoTimeout(0);
      socket = tlsSocket;
      isEncrypted = true;
    }
    input = socket.getInputStream();
    output = socket.getOutputStream();
  }

  /** Bounds the kernel memory that an unread body occupies, which a container's limit includes. */
  void limitReceiveBuffer() throws IOException {
    channel.setOption(StandardSocketOptions.SO_RCVBUF, LIMITED_RECEIVE_BUFFER_LENGTH);
  }

  /** Sends a request without a body, and returns the status and headers of the response. */
  HttpResponse sendRequest(String request) throws IOException, HttpException {
    output.write(request.getBytes(StandardCharsets.ISO_8859_1));
    HttpResponse response = parser.parse(inputBuffer, input);
    if (response == null) {
      throw new EOFException("the server closed the connection without a response");
    }
    return response;
  }

  /** Returns the body. {@code contentLength} is a result of {@link ContentLengthStrategy}. */
  InputStream openBody(long contentLength) {
    if (contentLength >= 0) {
      return new ContentLengthInputStream(inputBuffer, input, contentLength);
    }
    return contentLength == ContentLengthStrategy.CHUNKED
        ? new ChunkedInputStream(inputBuffer, input, LIMITS)
        : new IdentityInputStream(inputBuffer, input);
  }

  /** As {@link #readWhile}, from the body. Plaintext reaches native memory without a copy. */
  long readBody(long contentLength, MemorySegment destination, BooleanSupplier shouldContinue)
      throws IOException {
    if (isEncrypted || !destination.isNative() || contentLength != destination.byteSize()) {
      return readWhile(openBody(contentLength), destination, shouldContinue);
    }
    long bufferedLength = Math.min(inputBuffer.length(), contentLength);
    readWhile(openBody(contentLength), destination.asSlice(0, bufferedLength), () -> true);
    ByteBuffer remainder = destination.asByteBuffer().position((int) bufferedLength);
    while (remainder.hasRemaining()) {
      if (channel.read(remainder) < 0) {
        throw createTruncationError(remainder.position(), contentLength);
      }
      if (!shouldContinue.getAsBoolean()) {
        break;
      }
    }
    return remainder.position();
  }

  /**
   * Fills {@code destination} unless {@code shouldContinue}, which is called after each read,
   * returns false. Returns the number of bytes read.
   */
  static long readWhile(InputStream body, MemorySegment destination, BooleanSupplier shouldContinue)
      throws IOException {
    long length = destination.byteSize();
    byte[] buffer = new byte[(int) Math.min(length, COPY_BUFFER_LENGTH)];
    long position = 0;
    while (position < length) {
      int count = body.read(buffer, 0, (int) Math.min(buffer.length, length - position));
      if (count < 0) {
        throw createTruncationError(position, length);
      }
      MemorySegment.copy(buffer, 0, destination, ValueLayout.JAVA_BYTE, position, count);
      position += count;
      if (!shouldContinue.getAsBoolean()) {
        break;
      }
    }
    return position;
  }

  private static EOFException createTruncationError(long position, long length) {
    return new EOFException("the body ended after " + position + " of " + length + " bytes");
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      LoggerFactory.getLogger(HttpConnection.class).debug("closing a socket failed", failure);
    }
  }
}
