package io.roost.client.credentials;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** A TLS context whose new connections use the current content of its PEM files. */
public final class ReloadingSslContext extends SslContext {
  private final Supplier<SslContext> delegate;

  public ReloadingSslContext(List<Path> files, Supplier<SslContext> loader) {
    delegate = WatchedValue.watchFiles(files, loader);
  }

  /** Returns the context that a new connection uses. */
  public SslContext getCurrent() {
    return delegate.get();
  }

  @Override
  public boolean isClient() {
    return delegate.get().isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return delegate.get().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // SslContext declares this method abstract.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return delegate.get().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return delegate.get().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return delegate.get().newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return delegate.get().sessionContext();
  }
}
