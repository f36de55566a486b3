package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Query;
import io.roost.client.RoostClient;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * The scenario in which a second client has 1, 2, 5 and 16 times as many callers as the fleet can
 * serve, each for a quarter of the duration. A step's window gives that client's goodput, beside
 * the latency and the failures of the workload's own checks. Every answer is verified.
 */
final class OverloadDriver {
  private static final List<Integer> LOAD_FACTORS = List.of(1, 2, 5, 16);

  /** Cached requests use this fraction of the ids of {@code opted-out}. */
  private static final double CACHED_ID_FRACTION = 0.01;

  /** Counts start at one of this many ids, because readers share the evaluation of equal ones. */
  private static final int COUNT_START_COUNT = 4_096;

  private final RunContext run;
  private final OverloadKind kind;
  private final Query cachedQuery;
  private final Query countQuery;
  private final Query coldQuery;
  private final LongAdder attemptCount = new LongAdder();
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  OverloadDriver(RunContext run, OverloadKind kind, Dataset dataset, ColdCounts coldCounts) {
    this.run = run;
    this.kind = kind;
    cachedQuery = Query.createIntersection(dataset.getOptedOut());
    countQuery = coldCounts.getQueries().getFirst();
    coldQuery = Query.createIntersection(countQuery.operands().getFirst());
  }

  void runSteps(Fleet fleet, Scenario scenario) {
    int stepSeconds = Math.ceilDiv(scenario.durationSeconds(), LOAD_FACTORS.size());
    try (RoostClient client =
            fleet
                .createClientBuilder()
                .setAttemptListener((_, _) -> attemptCount.increment())
                .connect();
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      int end =
          Math.min(
              scenario.startSecond() + stepSeconds * LOAD_FACTORS.size(),
              run.settings.countSeconds());
      int callerCount = 0;
      for (int step = 0; step < LOAD_FACTORS.size(); step++) {
        int factor = LOAD_FACTORS.get(step);
        for (;
            callerCount < factor * kind.callersPerReader * fleet.readers().size();
            callerCount++) {
          callers.execute(() -> repeatCalls(client, end));
        }
        int start = scenario.startSecond() + step * stepSeconds;
        run.sleepUntilSecond(start + stepSeconds);
        String name = Formats.formatName(kind) + " " + factor + "x";
        run.recorder.recordWindow(
            new Window(name, start, start + stepSeconds, summarizeStep(callerCount, stepSeconds)));
      }
      run.recorder.recordWindow(
          new Window("overload", scenario.startSecond(), end, "", Window.Kind.FAULT, null));
    }
  }

  private String summarizeStep(int callerCount, int seconds) {
    long answers = answerCount.sumThenReset();
    long failures = failureCount.sumThenReset();
    double attemptsPerCall = (double) attemptCount.sumThenReset() / (answers + failures);
    return "%s callers: %s answers/s, %s failed, %s attempts a call"
        .formatted(
            callerCount,
            Formats.formatDecimal((double) answers / seconds, 1),
            failures,
            Formats.formatDecimal(attemptsPerCall, 2));
  }

  private void repeatCalls(RoostClient client, int endSecond) {
    while (run.clock.getSecond() < endSecond) {
      try {
        switch (kind) {
          case CACHED_CHECKS, CACHED_BATCHES -> checkIds(client, cachedQuery, CACHED_ID_FRACTION);
          case COLD_CHECKS, COLD_BATCHES -> checkIds(client, coldQuery, 1);
          case COUNTS -> countIds(client);
        }
        answerCount.increment();
      } catch (RoostException | CompletionException failure) {
        failureCount.increment();
      }
    }
  }

  private void checkIds(RoostClient client, Query query, double idFraction) {
    IdSpace idSpace = query.operands().getFirst().getIdSpace();
    long[] ids =
        ThreadLocalRandom.current()
            .doubles(kind.idsPerCall, 0, idFraction)
            .mapToLong(idSpace::getIdAt)
            .toArray();
    long sentNanos = run.clock.getNanos();
    CheckAnswer answer = CheckClient.wrapClient(client).sendCheck(query, ids).join();
    run.verifier.verifyCheck(query, ids, sentNanos, answer);
  }

  private void countIds(RoostClient client) {
    long fromId = ThreadLocalRandom.current().nextInt(COUNT_START_COUNT);
    long sentNanos = run.clock.getNanos();
    var answer = client.count(countQuery.expression(), new IdRange(fromId, Ids.MAX_ID));
    long[] versions =
        countQuery.operands().stream()
            .mapToLong(each -> answer.getVersion(each.getName()))
            .toArray();
    long skippedCount =
        LongStream.range(0, fromId).filter(id -> countQuery.contains(versions, id)).count();
    run.verifier.verifyCount(
        countQuery, sentNanos, answer.getValue() + skippedCount, answer.getVersions());
  }
}
