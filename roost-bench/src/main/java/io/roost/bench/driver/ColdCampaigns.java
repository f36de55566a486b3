package io.roost.bench.driver;

import static java.util.stream.Collectors.joining;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.client.RoostClient;
import io.roost.protocol.WarmStatus;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * The scenario in which six shuffled campaigns start together, on audiences of 1-50 million ids
 * that no other check uses. They send single checks open-loop, and every answer is verified.
 */
final class ColdCampaigns {
  private static final int CAMPAIGN_COUNT = 6;
  private static final double MIN_CARDINALITY = 1_000_000;
  private static final double MAX_CARDINALITY = 50_000_000;

  /** The rate of all campaigns together, as a share of the workload's. */
  private static final double RATE_SHARE = 0.5;

  /** A check that took as long as the store's fastest reply, or failed, counts as having waited. */
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_PENDING_CHECKS = 100_000;

  private final List<Query> queries;

  /** Each {@code scenarioIndex} has audiences of its own. */
  ColdCampaigns(Dataset dataset, int scenarioIndex) {
    // The segments of ColdCounts come before these.
    int firstIndex = dataset.getSegments().size() + (scenarioIndex + 1) * CAMPAIGN_COUNT;
    queries =
        IntStream.range(0, CAMPAIGN_COUNT)
            .mapToObj(i -> {
              double ratio =
                  Math.pow(MAX_CARDINALITY / MIN_CARDINALITY, i / (CAMPAIGN_COUNT - 1.0));
              int index = firstIndex + i;
              return Query.createExclusion(
                  dataset.createEvenSegment(
                      index, "cold-audience-" + index, (long) (MIN_CARDINALITY * ratio)),
                  dataset.getEuResidents(),
                  dataset.getOptedOut());
            })
            .toList();
  }

  /** Call before the run starts. */
  void publishAudiences(SegmentWriter writer) {
    queries.parallelStream().map(ColdCampaigns::getAudience).forEach(writer::publishNextVersion);
  }

  /** Returns the share of the checks that waited in each second, once all have ended. */
  String runScenario(RunContext run, RoostClient client, Scenario scenario) {
    String warmNote =
        scenario.kind() == Scenario.Kind.WARMED_CAMPAIGNS ? warmAudiences(run, client) : "";
    long startNanos = run.clock.getNanos();
    int secondCount = scenario.durationSeconds();
    int rate = (int) Math.ceil(RATE_SHARE * run.settings.traffic().checksPerSecond());
    var waitedCounts = new AtomicIntegerArray(secondCount);
    var permits = new Semaphore(MAX_PENDING_CHECKS);
    var random = new SplittableRandom(run.settings.traffic().seed());
    CheckClient checks = CheckClient.wrapClient(client);
    RunClock.reduceTimerSlack();
    for (long index = 0; index < (long) secondCount * rate; index++) {
      int second = (int) (index / rate);
      Query query = queries.get(random.nextInt(CAMPAIGN_COUNT));
      long[] ids = {getAudience(query).getMemberAt(random.nextDouble())};
      long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
      long sentNanos = run.clock.sleepUntil(scheduledNanos);
      permits.acquireUninterruptibly();
      var _ =
          checks
              .sendCheck(query, ids)
              .thenAccept(answer -> run.verifier.verifyCheck(query, ids, sentNanos, answer))
              .whenComplete((_, failure) -> {
                if (failure != null || run.clock.getNanos() - scheduledNanos >= WAIT_NANOS) {
                  waitedCounts.incrementAndGet(second);
                }
                permits.release();
              });
    }
    permits.acquireUninterruptibly(MAX_PENDING_CHECKS);
    String note =
        IntStream.range(0, secondCount)
            .mapToObj(second -> Formats.formatDecimal(100.0 * waitedCounts.get(second) / rate, 2))
            .collect(joining(" ", warmNote + rate + " checks/s; % that waited, by second: ", ""));
    String name = Formats.formatName(scenario.kind());
    int startSecond = RunClock.toSecond(startNanos);
    run.recorder.recordWindow(new Window(name, startSecond, startSecond + secondCount, note));
    return "Ended " + name + ": " + note;
  }

  private String warmAudiences(RunContext run, RoostClient client) {
    long startNanos = run.clock.getNanos();
    var calls =
        queries.stream()
            .map(query -> client.warmAsync(query.expression(), WarmStatus.DEFAULT_DURATION))
            .toList();
    double minShare =
        calls.stream()
            .mapToDouble(call -> call.join().getValue().cachedShare())
            .min()
            .orElseThrow();
    return "warmed at least %s in %s s; "
        .formatted(
            Formats.formatPercent(minShare),
            Formats.formatDecimal((run.clock.getNanos() - startNanos) / 1e9, 2));
  }

  private static SyntheticSegment getAudience(Query query) {
    return query.operands().getFirst();
  }
}
