package io.roost.bench.workload;

import io.roost.bench.workload.TenantTraffic.TenantCampaign;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** One driver's calls of {@link TenantTraffic}, with Poisson arrivals. Not thread-safe. */
final class TenantCheckStream implements Supplier<CheckRequest> {
  /** The share of the ids that triggered mail checks, singly. The rest belong to campaigns. */
  static final double TRIGGERED_SHARE = 0.4;

  private static final double BATCHED_SHARE = 0.5;
  private static final int MIN_BATCH_SIZE = 100;
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final double BATCHES_PER_CHECK =
      BATCHED_SHARE / ((MIN_BATCH_SIZE + MAX_BATCH_SIZE) / 2.0);
  static final double CALLS_PER_CHECK = 1 - BATCHED_SHARE + BATCHES_PER_CHECK;

  /** The share of triggered checks whose distance from the newest id is exponential. */
  private static final double RECENT_SHARE = 0.9;

  /** That distance's mean, as a fraction of the tenant's ids or of an audience's members. */
  private static final double MEAN_RECENT_DISTANCE = 0.02;

  private final TenantTraffic traffic;
  private final SplittableRandom random;
  private final double meanGapNanos;
  private final double campaignChecksPerNano;
  private final TenantCampaign[] campaigns;
  private long timeNanos;

  TenantCheckStream(TenantTraffic traffic, long seed, int shardCount) {
    this.traffic = traffic;
    random = new SplittableRandom(seed);
    TrafficSettings settings = traffic.settings;
    meanGapNanos = 1e9 * shardCount / settings.getCallsPerSecond();
    campaignChecksPerNano =
        settings.checksPerSecond() * (1 - TRIGGERED_SHARE) / settings.campaignCount() / 1e9;
    campaigns = new TenantCampaign[settings.campaignCount()];
    Arrays.setAll(campaigns, lane -> traffic.createCampaign(lane, 0));
  }

  @Override
  public CheckRequest get() {
    double rateFactor = traffic.schedule.getCheckRateFactor(timeNanos);
    timeNanos += Math.round(random.nextExponential() * meanGapNanos / rateFactor);
    double choice = random.nextDouble() * CALLS_PER_CHECK;
    if (choice < TRIGGERED_SHARE) {
      return createTriggeredCheck();
    }
    boolean isBatch = choice >= 1 - BATCHED_SHARE;
    return createCampaignCheck(isBatch ? random.nextInt(MIN_BATCH_SIZE, MAX_BATCH_SIZE + 1) : 1);
  }

  /** Half of the ids are members of one of the audiences, and the rest any of the tenant's ids. */
  private CheckRequest createTriggeredCheck() {
    Query query = traffic.sampleStandingExpression(random);
    SyntheticSegment audience = query.operands().get(random.nextInt(query.getIncludedCount()));
    double fraction =
        random.nextDouble() < RECENT_SHARE
            ? Math.max(0, 1 - random.nextExponential() * MEAN_RECENT_DISTANCE)
            : random.nextDouble();
    long id =
        random.nextBoolean()
            ? audience.getMemberAt(fraction)
            : audience.getIdSpace().getIdAt(fraction);
    return new CheckRequest(timeNanos, CheckKind.TRIGGERED, query, new long[] {id});
  }

  /**
   * An ordered campaign passes through its audience at constant speed. It skips members of an
   * audience that is larger than its number of checks, and repeats those of a smaller one.
   */
  private CheckRequest createCampaignCheck(int idCount) {
    int lane = random.nextInt(campaigns.length);
    if (campaigns[lane].endNanos() <= timeNanos) {
      campaigns[lane] = traffic.createCampaign(lane, timeNanos);
    }
    TenantCampaign campaign = campaigns[lane];
    SyntheticSegment audience = campaign.audience();
    long[] ids = new long[idCount];
    if (!campaign.ordered()) {
      Arrays.setAll(ids, _ -> audience.getMemberAt(random.nextDouble()));
      return new CheckRequest(timeNanos, CheckKind.SHUFFLED_CAMPAIGN, campaign.query(), ids);
    }
    long cardinality = audience.getCardinality();
    double ranksPerNano = (double) cardinality / (campaign.endNanos() - campaign.startNanos());
    double firstRank = ranksPerNano * (timeNanos - campaign.startNanos());
    double rankStep = Math.max(1, ranksPerNano / campaignChecksPerNano);
    Arrays.setAll(
        ids, index -> audience.getMember((long) (firstRank + index * rankStep) % cardinality));
    return new CheckRequest(timeNanos, CheckKind.ORDERED_CAMPAIGN, campaign.query(), ids);
  }
}
