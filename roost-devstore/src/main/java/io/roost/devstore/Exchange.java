package io.roost.devstore;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One request and its response, with the injected latency and fault.
 *
 * <p>The request takes effect after half of its latency, so a response may be out of date when it
 * arrives, as over a real network. Reads run on the event loop and writes on a worker. Every delay
 * is a timer, and real work counts toward the latency instead of adding to it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each step handles its own failures.
final class Exchange {
  private interface Step {
    void run() throws IOException;
  }

  private final StoreServices services;
  private final Channel channel;
  private final RequestBodyStream body;
  private long responseNanos = System.nanoTime();
  private long bytesPerSecond;
  private LongConsumer sentBytesListener = _ -> {};
  private @Nullable Fault fault;
  private int faultDelayMillis;
  private boolean isAnswered;

  Exchange(StoreServices services, Channel channel) {
    this.services = services;
    this.channel = channel;
    this.body = new RequestBodyStream(channel);
  }

  RequestBodyStream getBody() {
    return body;
  }

  boolean isAnswered() {
    return isAnswered;
  }

  void handleRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      S3Exception error = new S3Exception(400, "BadRequest", "The HTTP request is malformed.");
      writeResponse(error.toResponse().setHeader("Connection", "close"));
    } else if (request.uri().equals("/healthz") || request.uri().equals("/readyz")) {
      sendResponse(S3Response.ofText(200, "text/plain", "ok\n"));
    } else {
      runStep(() -> routeRequest(request));
    }
  }

  private void routeRequest(HttpRequest request) {
    services.authenticator().authenticate(request, services.injector().getStoreTimeMillis());
    if (request.uri().startsWith(ControlApi.PATH_PREFIX)) {
      runOnWorker(() -> sendResponse(services.controlApi().handleRequest(request, body)));
    } else {
      scheduleRequest(S3Request.parse(request));
    }
  }

  private void scheduleRequest(S3Request request) {
    RequestCounters.Counter counter = services.counters().getCounter(request);
    counter.requestCount.increment();
    sentBytesListener = counter.bytesSent::add;
    FaultRule rule = services.injector().selectRule(request);
    if (rule != null) {
      fault = rule.fault();
      faultDelayMillis = rule.delayMillis();
      (fault == Fault.THROTTLE ? counter.throttledCount : counter.faultCount).increment();
    }
    StoreSettings settings = services.injector().getSettings();
    long latencyNanos =
        ThreadLocalRandom.current()
            .nextLong(
                TimeUnit.MILLISECONDS.toNanos(settings.minLatencyMillis()),
                TimeUnit.MILLISECONDS.toNanos(settings.maxLatencyMillis()) + 1);
    responseNanos += latencyNanos;
    if (fault == Fault.SLOW_RESPONSE) {
      responseNanos += TimeUnit.MILLISECONDS.toNanos(faultDelayMillis);
    }
    bytesPerSecond = settings.bytesPerSecond();
    channel
        .eventLoop()
        .schedule(
            () -> runStep(() -> applyRequest(request, counter)),
            latencyNanos / 2,
            TimeUnit.NANOSECONDS);
  }

  private void applyRequest(S3Request request, RequestCounters.Counter counter) throws IOException {
    switch (fault) {
      case OUTAGE -> {
        body.close();
        channel.close();
      }
      case LOST_REQUEST -> body.close();
      case THROTTLE -> throw new S3Exception(503, "SlowDown", "Reduce the request rate.");
      case INTERNAL_ERROR -> throw new S3Exception(500, "InternalError", "Injected fault.");
      case CONFLICT -> throw new S3Exception(409, "ConditionalRequestConflict", "Injected fault.");
      case null, default -> {
        if (request.getOperation().isWrite()) {
          runOnWorker(() -> applyWrite(request, counter));
        } else {
          applyRead(request);
        }
      }
    }
  }

  private void applyRead(S3Request request) throws IOException {
    S3Response response = services.readHandler().handleRead(request);
    if (!response.fileRanges.isEmpty()) {
      sentBytesListener =
          sentBytesListener.andThen(
              byteCount -> services.counters().addObjectBytesSent(request, byteCount));
    }
    sendResponse(response);
  }

  private void applyWrite(S3Request request, RequestCounters.Counter counter) throws IOException {
    if (fault == Fault.CORRUPT_REQUEST) {
      body.corruptNextRead();
    }
    WriteHandler.PreparedWrite write = services.writeHandler().prepareWrite(request, body);
    body.close();
    counter.bytesReceived.add(body.getReceivedLength());
    if (fault == Fault.LATE_APPLY) {
      channel.close();
      channel
          .eventLoop()
          .schedule(() -> runOnWorker(write::apply), faultDelayMillis, TimeUnit.MILLISECONDS);
    } else {
      sendResponse(write.apply());
    }
  }

  private void runOnWorker(Step step) {
    services.workers().execute(() -> runStep(step));
  }

  private void runStep(Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException failure) {
      sendResponse(toS3Exception(failure).toResponse());
    }
  }

  private S3Exception toS3Exception(Exception failure) {
    if (failure instanceof S3Exception error) {
      return error;
    }
    if (failure instanceof RoostException error) {
      return error.getCode() == ErrorCode.UNAUTHENTICATED
          ? new S3Exception(403, "AccessDenied", error.getMessage())
          : new S3Exception(400, "InvalidArgument", error.getMessage());
    }
    if (channel.isActive()) {
      LoggerFactory.getLogger(TestStore.class).error("A request failed", failure);
    }
    return new S3Exception(500, "InternalError", failure.toString());
  }

  /** Discards the rest of the request first: closing before it ends would reset the connection. */
  private void sendResponse(S3Response response) {
    body.close();
    body.runAfterEnd(() -> writeResponse(response));
  }

  private void writeResponse(S3Response response) {
    if (fault == Fault.LOST_RESPONSE || !channel.isActive()) {
      response.closeFiles();
    } else if (fault == Fault.CLOSE_AFTER_APPLY) {
      response.closeFiles();
      channel.close();
    } else {
      response.setHeader(
          "Date", ResponseWriter.formatDate(services.injector().getStoreTimeMillis()));
      long uploadNanos =
          ResponseWriter.computeTransferNanos(body.getReceivedLength(), bytesPerSecond);
      new ResponseWriter(
              channel, response, bytesPerSecond, sentBytesListener, () -> isAnswered = true)
          .scheduleWrite(responseNanos + uploadNanos, fault);
    }
  }
}
