package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Update;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything that callers and the balancer sent and received for one load id.
 *
 * @param calls in the order of their starts. They differ at most in their start versions.
 */
record LoadRecord(
    List<UpdateCall> calls, List<Event.ForwardedCopy> copies, List<Exchange> cancellations) {
  UpdateCall getFirstCall() {
    return calls.getFirst();
  }

  Update getUpdate() {
    return getFirstCall().update();
  }

  LoadKind getKind() {
    return getUpdate().kind();
  }

  long getStartMicros() {
    return getFirstCall().exchange().startMicros();
  }

  /** Returns the start version of the first call, which binds every later call too. */
  Optional<Long> findStartVersion() {
    return getFirstCall().findStartVersion();
  }

  /** Returns the responses to the load itself, from which the balancer may have chosen one. */
  Stream<Exchange> getAttempts() {
    return Stream.concat(
        calls.stream().map(UpdateCall::exchange),
        copies.stream().map(Event.ForwardedCopy::exchange));
  }

  Stream<Exchange> getAttemptsAndCancellations() {
    return Stream.concat(getAttempts(), cancellations.stream());
  }

  boolean wasCancellationSentBy(long timeMicros) {
    return cancellations.stream().anyMatch(exchange -> exchange.startMicros() <= timeMicros);
  }
}
