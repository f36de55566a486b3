package io.roost.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bench.report.Interval;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.TestSettings;
import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bench.workload.Traffic;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The run started a minute ago, so every check is overdue and nothing sleeps. */
class CheckDriverTest {
  private static final RunSettings SETTINGS = TestSettings.createSettings(0, 1, 1);

  private final Traffic traffic = SETTINGS.createTraffic();
  private final SyntheticSegment optedOut = traffic.getDataset().getOptedOut();
  private final Query optedOutQuery = Query.createIntersection(optedOut);
  private final Instant start = Instant.now().minusSeconds(60);
  private final RunContext run = new RunContext(SETTINGS, start);
  private final RunResult result = run.recorder.getResult(start, List.of(0));

  private static CompletableFuture<CheckAnswer> answerCheck(
      Query query, long[] ids, boolean wrong) {
    return CompletableFuture.completedFuture(
        new CheckAnswer(
            query.contains(new long[] {1, 1, 1}, ids[0]) != wrong,
            query.operands().stream().mapToLong(_ -> 1).toArray()));
  }

  private Interval sendChecks(CheckClient client) {
    new CheckDriver(run, client).sendChecks(traffic.createRequestStream(0, 1));
    return result.sumMeasuredSeconds();
  }

  @Test
  void measuresLatencyFromTheScheduledTime() {
    Interval measured = sendChecks((query, ids) -> answerCheck(query, ids, false));

    assertThat(measured.latencies().getMinValue()).isGreaterThan(58_000_000);
    assertThat(result.findDisqualifications()).isEmpty();
  }

  @Test
  void oneWrongAnswerDisqualifiesTheRun() {
    var checkCount = new AtomicInteger();

    sendChecks((query, ids) -> answerCheck(query, ids, checkCount.incrementAndGet() == 500));

    assertThat(result.findDisqualifications()).containsExactly(Outcome.WRONG_ANSWER);
    assertThat(result.getCount(Outcome.WRONG_ANSWER)).isOne();
  }

  @Test
  void everyIdOfABatchIsRecordedAndVerified() {
    long[] ids = {optedOut.getMember(0), optedOut.getMember(1), optedOut.getMember(2)};
    var answer = new CheckAnswer(new boolean[] {true, true, false}, new long[] {1});
    var timeNanos = new AtomicLong();

    new CheckDriver(run, (_, _) -> CompletableFuture.completedFuture(answer))
        .sendChecks(() ->
            new CheckRequest(
                timeNanos.getAndAdd(run.endNanos), CheckKind.GLOBAL, optedOutQuery, ids));

    assertThat(result.sumMeasuredSeconds().getCheckCount()).isEqualTo(3);
    assertThat(result.getCount(Outcome.WRONG_ANSWER)).isOne();
  }

  @Test
  void failedChecksAreInfinitelySlow() {
    Interval measured = sendChecks((_, _) -> CompletableFuture.failedFuture(new IOException()));

    assertThat(measured.latencies().getMinValue()).isEqualTo(Interval.FAILED_MICROS);
    assertThat(measured.getMetric(Metric.FAILED_CHECKS)).isEqualTo(measured.getCheckCount());
  }

  @Test
  void replacedVersionIsStaleFromTwoSecondsAfterTheAcknowledgement() {
    long id = optedOut.getChangedIds(2)[0];
    var oldAnswer = new CheckAnswer(optedOut.contains(1, id), 1);
    run.verifier.registerPublish(optedOut, 2, 0);
    run.verifier.registerPublish(optedOut, 3, Verifier.FRESHNESS_NANOS);

    run.verifier.verifyCheck(
        optedOutQuery, new long[] {id}, Verifier.FRESHNESS_NANOS - 1, oldAnswer);
    assertThat(result.findDisqualifications()).isEmpty();

    run.verifier.verifyCheck(optedOutQuery, new long[] {id}, Verifier.FRESHNESS_NANOS, oldAnswer);
    assertThat(result.findDisqualifications()).containsExactly(Outcome.STALE_ANSWER);
  }

  @Test
  void oldContentUnderANewVersionNumberIsWrong() {
    long id = optedOut.getChangedIds(2)[0];

    run.verifier.verifyCheck(
        optedOutQuery, new long[] {id}, 0, new CheckAnswer(optedOut.contains(1, id), 2));

    assertThat(result.findDisqualifications()).containsExactly(Outcome.WRONG_ANSWER);
  }

  @Test
  void countThatIsOffByOneIsWrong() {
    Map<String, Long> versions = Map.of("opted-out", 2L);
    run.verifier.verifyCount(optedOutQuery, 0, optedOut.getCardinality(2), versions);
    run.verifier.verifyCount(optedOutQuery, 0, optedOut.getCardinality(2) + 1, versions);

    run.verifier.finishCounts();

    assertThat(result.getCount(Outcome.WRONG_ANSWER)).isOne();
  }
}
