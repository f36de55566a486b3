package io.roost.client.connection;

import static java.util.Objects.requireNonNull;

import io.roost.client.rpc.CallListener;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first attempt of one or more single checks, in one frame. Confined to the event loop.
 *
 * <p>The query is created after every check has started, so its last-seen versions and a pointer
 * read for {@code @latest} hold for all of them. A check that the reply leaves undecided goes on
 * under its own request id. Each check is hedged, retried and cancelled on its own.
 */
final class MergedChecks<T> implements CallListener<Reply<byte[]>> {
  /** Ids times operands, which a reader probes in about 0.2 ms. */
  private static final int MAX_PROBE_COUNT = 3072;

  private final ReaderConnection connection;
  private final CheckSource<T> source;
  private final List<SingleCheck<T>> checks = new ArrayList<>(1);
  private final int maxCheckCount;
  private long earliestDeadlineNanos;
  private long latestDeadlineNanos;

  private @Nullable Call<?> call;

  /** By the index of the check. Null while there is none. */
  private @Nullable Call<?> @Nullable [] deferredCalls;

  /** The checks before this index are known to be done. */
  private int doneCount;

  MergedChecks(ReaderConnection connection, SingleCheck<T> first) {
    this.connection = connection;
    source = first.source;
    maxCheckCount = MAX_PROBE_COUNT / source.getSegmentCount();
    earliestDeadlineNanos = first.deadlineNanos;
    latestDeadlineNanos = first.deadlineNanos;
    checks.add(first);
  }

  /** Refuses a check whose deadline the timer could distinguish from another's. */
  @SuppressWarnings({"ReferenceEquality", "unchecked"}) // The same source has the same type.
  boolean tryAdd(SingleCheck<?> check) {
    long nanos = check.deadlineNanos;
    if (check.source != source
        || checks.size() == maxCheckCount
        || nanos - earliestDeadlineNanos > ConnectionScheduler.MIN_TIMER_DELAY_NANOS
        || latestDeadlineNanos - nanos > ConnectionScheduler.MIN_TIMER_DELAY_NANOS) {
      return false;
    }
    earliestDeadlineNanos += Math.min(0, nanos - earliestDeadlineNanos);
    latestDeadlineNanos += Math.max(0, nanos - latestDeadlineNanos);
    return checks.add((SingleCheck<T>) check);
  }

  void send(long nowNanos) {
    int[] ids = new int[checks.size()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = checks.get(i).id;
    }
    var request = Requests.createMergedChecks(source.createQuery(), ids);
    call = new Call<>(connection, request, source.createContext(latestDeadlineNanos), this);
    call.send(nowNanos);
  }

  @Override
  public void onReply(Reply<byte[]> reply, int epoch) {
    CheckSource.Results<T> results;
    try {
      results = source.convertReply(reply, connection.endpoint, epoch);
    } catch (RoostException failure) {
      onFailure(failure);
      return;
    }
    byte[] answers = reply.getValue();
    int answerCount = 0;
    for (int i = 0; i < answers.length; i++) {
      if (answers[i] != Expression.UNKNOWN) {
        answerCount++;
        checks
            .get(i)
            .deliverResult(answers[i] == Expression.TRUE ? results.member() : results.nonMember());
      }
    }
    if (answerCount > 0) {
      connection.endpoint.getFailureDetector().recordAnswer();
      source.recordAnswers(answerCount);
    }
    for (int i = 0; answerCount < answers.length && i < answers.length; i++) {
      if (answers[i] == Expression.UNKNOWN) {
        deferCheck(i);
      }
    }
  }

  private void deferCheck(int index) {
    SingleCheck<T> check = checks.get(index);
    if (deferredCalls == null) {
      deferredCalls = new Call<?>[checks.size()];
    }
    var deferred =
        new Call<>(
            connection,
            Requests.createContains(source.createQuery(), check.id),
            source.createContext(check.deadlineNanos),
            getAttempt(index));
    connection.registerDeferredCall(deferred, requireNonNull(call).requestId + 1 + index);
    deferredCalls[index] = deferred;
    if (check.isDone()) {
      connection.cancel(deferred);
    }
  }

  @Override
  public void onAcknowledged() {
    notifyAttempts(attempt -> {});
    cancelIfAllDone();
  }

  @Override
  public void onFailure(RoostException failure) {
    notifyAttempts(attempt -> attempt.onFailure(failure));
  }

  @Override
  public void onOverdue() {
    if (source.hasHedgeToken()) {
      notifyAttempts(CallListener::onOverdue);
    }
  }

  @Override
  public void onStoreStalled() {
    notifyAttempts(CallListener::onStoreStalled);
  }

  @Override
  public boolean onUnresponsive() {
    boolean isHandled = true;
    for (int i = 0; i < checks.size(); i++) {
      isHandled &= checks.get(i).isDone() || getAttempt(i).onUnresponsive();
    }
    return isHandled;
  }

  private void notifyAttempts(Consumer<CallListener<?>> event) {
    for (int i = 0; i < checks.size(); i++) {
      if (!checks.get(i).isDone() && (deferredCalls == null || deferredCalls[i] == null)) {
        event.accept(getAttempt(i));
      }
    }
  }

  private CallListener<Reply<boolean[]>> getAttempt(int index) {
    return checks
        .get(index)
        .getAttempt(
            connection.endpoint, () -> connection.scheduler.execute(() -> cancelCheck(index)));
  }

  private void cancelCheck(int index) {
    Call<?> deferred = deferredCalls == null ? null : deferredCalls[index];
    if (deferred != null) {
      connection.cancel(deferred);
    } else {
      cancelIfAllDone();
    }
  }

  /** A frame without a response is kept, because its reply may name checks to cancel. */
  private void cancelIfAllDone() {
    while (doneCount < checks.size() && checks.get(doneCount).isDone()) {
      doneCount++;
    }
    if (doneCount == checks.size() && call != null && !call.isUnacknowledged()) {
      connection.cancel(call);
    }
  }
}
