package io.roost.reader.http;

import io.roost.query.check.BatchEvaluator;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.service.ReaderServices;
import org.jspecify.annotations.Nullable;

/** The state that the HTTP connections of one event loop share. */
public final class HttpFrontEnd {
  /** A decoder's line buffer never shrinks, so one that has read a longer URI is not reused. */
  private static final int MAX_REUSED_URI_LENGTH = 1024;

  final ReaderServices services;
  final HttpApi api;
  final CheckRequestMatcher matcher = new CheckRequestMatcher();
  final CheckEndpoint checkEndpoint;
  private @Nullable RequestDecoder spareDecoder;

  public HttpFrontEnd(ReaderServices services, HttpApi api, BatchEvaluator evaluator) {
    this.services = services;
    this.api = api;
    this.checkEndpoint = new CheckEndpoint(services.checks(), evaluator);
  }

  public Session createSession(Connection connection) {
    return new HttpSession(this, connection);
  }

  RequestDecoder borrowDecoder() {
    RequestDecoder decoder = spareDecoder == null ? new RequestDecoder() : spareDecoder;
    spareDecoder = null;
    return decoder;
  }

  void returnDecoder(RequestDecoder decoder, ReceivedRequest lastRequest) {
    if (lastRequest.head().uri().length() <= MAX_REUSED_URI_LENGTH) {
      spareDecoder = decoder;
    }
  }
}
