package io.roost.storage.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * A socket whose TLS handshake computes only while it holds a permit.
 *
 * <p>Virtual threads are not preempted, so a burst of handshakes would otherwise occupy every
 * carrier thread for seconds (journal/ranged-reads.md). The permit is released during each read, so
 * a distant or silent server delays no other handshake.
 */
final class HandshakeSocket extends Socket {
  /** Half of the carrier threads or cores, for the whole process. */
  static final Semaphore CPU_PERMITS = new Semaphore(computePermitCount(), true);

  private boolean hasPermit;

  HandshakeSocket() {
    super(Proxy.NO_PROXY);
  }

  /** Layers TLS on this connected socket, and verifies that the certificate names {@code host}. */
  SSLSocket performHandshake(SSLSocketFactory factory, String host) throws IOException {
    acquirePermit();
    try {
      var tlsSocket = (SSLSocket) factory.createSocket(this, host, getPort(), true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      tlsSocket.startHandshake();
      return tlsSocket;
    } finally {
      releasePermit();
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] destination, int offset, int length) throws IOException {
        if (!hasPermit || in.available() > 0) {
          return in.read(destination, offset, length);
        }
        releasePermit();
        int count = in.read(destination, offset, length);
        acquirePermit();
        return count;
      }
    };
  }

  private void acquirePermit() throws InterruptedIOException {
    try {
      CPU_PERMITS.acquire();
      hasPermit = true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the TLS handshake");
    }
  }

  private void releasePermit() {
    if (hasPermit) {
      hasPermit = false;
      CPU_PERMITS.release();
    }
  }

  private static int computePermitCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int carrierCount = Integer.getInteger("jdk.virtualThreadScheduler.parallelism", coreCount);
    return Math.max(1, Math.min(coreCount, carrierCount) / 2);
  }
}
