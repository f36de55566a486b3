package io.roost.bench.driver;

import io.roost.bench.report.Window;
import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Publish;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.TrafficSettings;
import io.roost.storage.StorageEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The scenario in which audiences of the dataset are replaced together, and shuffled campaigns
 * start on all of them in the second after the last acknowledgement, unannounced. Their checks
 * triple the run's rate, and count in its figures.
 */
final class ReplacedCampaigns {
  private static final int CAMPAIGN_COUNT = 12;

  /** The other audiences were also used by the previous scenario of this kind. */
  private static final int NEW_AUDIENCE_COUNT = 9;

  /** The rate of all campaigns together, as a multiple of the workload's. */
  private static final int RATE_FACTOR = 2;

  private final List<Query> queries;
  private final long seed;

  /** {@code scenarioIndex} counts the earlier scenarios of this kind. */
  ReplacedCampaigns(Dataset dataset, TrafficSettings settings, int scenarioIndex) {
    var audiences = new ArrayList<>(Traffic.listAudiences(dataset, settings));
    Collections.shuffle(audiences, new SplittableRandom(settings.seed()));
    seed = settings.seed() + ((scenarioIndex + 1L) << 32);
    queries =
        IntStream.range(0, Math.min(CAMPAIGN_COUNT, audiences.size()))
            .mapToObj(
                i -> audiences.get((scenarioIndex * NEW_AUDIENCE_COUNT + i) % audiences.size()))
            .map(audience ->
                Query.createExclusion(audience, dataset.getEuResidents(), dataset.getOptedOut()))
            .toList();
  }

  /** Replaces the audiences, and then starts a task that sends checks through each client. */
  void runScenario(
      RunContext run, PublishDriver publishes, List<CheckClient> clients, Scenario scenario) {
    List<SyntheticSegment> audiences =
        queries.stream().map(ReplacedCampaigns::getAudience).toList();
    StorageEnvironment.SYSTEM.forEachInParallel(
        audiences,
        audiences.size(),
        audience -> publishes.publishSegment(audience, Publish.Kind.REPLACEMENT));
    int startSecond = RunClock.toSecond(run.clock.getNanos()) + 1;
    int endSecond = startSecond + scenario.durationSeconds();
    long idCount = audiences.stream().mapToLong(SyntheticSegment::getCardinality).sum();
    run.recorder.recordWindow(
        new Window(
            "replaced-campaigns",
            startSecond,
            endSecond,
            audiences.size() + " audiences with " + idCount + " ids"));
    double meanGapNanos =
        1e9 * clients.size() / (RATE_FACTOR * run.settings.traffic().checksPerSecond());
    var seeds = new SplittableRandom(seed);
    for (CheckClient client : clients) {
      Supplier<CheckRequest> requests =
          createRequestStream(seeds.split(), meanGapNanos, startSecond, endSecond);
      run.startTask("campaigns", () -> new CheckDriver(run, client).sendChecks(requests));
    }
  }

  /** The arrivals are Poisson. A request at {@code Long.MAX_VALUE} ends the stream. */
  private Supplier<CheckRequest> createRequestStream(
      SplittableRandom random, double meanGapNanos, int startSecond, int endSecond) {
    return new Supplier<>() {
      private long timeNanos = TimeUnit.SECONDS.toNanos(startSecond);

      @Override
      public CheckRequest get() {
        timeNanos += Math.round(random.nextExponential() * meanGapNanos);
        Query query = queries.get(random.nextInt(queries.size()));
        return new CheckRequest(
            RunClock.toSecond(timeNanos) < endSecond ? timeNanos : Long.MAX_VALUE,
            CheckKind.SHUFFLED_CAMPAIGN,
            query,
            new long[] {getAudience(query).getMemberAt(random.nextDouble())});
      }
    };
  }

  private static SyntheticSegment getAudience(Query query) {
    return query.operands().getFirst();
  }
}
