package io.roost.faults.check;

import io.roost.faults.check.UpdateCoverage.Case;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Outcome;
import java.util.Collections;
import java.util.List;

/** Checks that one writer applies a segment's plain HTTP requests in the order of their arrival. */
record UpdateOrderChecker(UpdateCoverage coverage, Report report) {
  /** Requests on two connections count as ordered if they are sent this far apart. */
  static final long MIN_INTERVAL_MICROS = 30_000;

  void checkCalls(List<UpdateCall> calls) {
    List<UpdateCall> queued =
        calls.stream()
            .filter(call ->
                call.usesPlainHttp()
                    && !call.update().replacesContent()
                    && call.response().outcome() == Outcome.SUCCESS)
            .filter(call -> calls.stream().noneMatch(other -> canCommitFirst(other, call)))
            .toList();
    for (UpdateCall first : queued) {
      queued.stream()
          .filter(second -> isQueuedAfter(first, second))
          .forEach(second -> checkPair(first, second));
    }
  }

  private static boolean canCommitFirst(UpdateCall other, UpdateCall call) {
    return other.update().loadId().equals(call.update().loadId())
        && !other.equals(call)
        && other.startMicros() <= call.endMicros();
  }

  private boolean isQueuedAfter(UpdateCall first, UpdateCall second) {
    return first.publisher().equals(second.publisher())
        && first.sentMicros() + MIN_INTERVAL_MICROS <= second.startMicros()
        && second.startMicros() <= first.endMicros();
  }

  private void checkPair(UpdateCall first, UpdateCall second) {
    boolean areOpposite =
        first.update().kind() != second.update().kind()
            && !Collections.disjoint(first.update().ids(), second.update().ids());
    coverage.countCase(Case.ORDERED_PAIR, areOpposite);
    // Within one version, the model applies a removal before the additions.
    boolean needsLaterVersion = areOpposite && second.update().kind() == LoadKind.REMOVE;
    if (second.response().value() < first.response().value() + (needsLaterVersion ? 1 : 0)) {
      report.addViolation(Promise.P11, "a writer reordered requests", List.of(first, second));
    }
  }
}
