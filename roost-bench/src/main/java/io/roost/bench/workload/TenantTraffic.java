package io.roost.bench.workload;

import io.roost.protocol.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The workload {@code tenants}: many tenants' campaigns and triggered mail, with wide expressions,
 * batches and constant publishes. Immutable.
 *
 * <p>Campaigns run in lanes. Each wave of {@link TenantSchedule} starts new campaigns in half of
 * the lanes, so a campaign lasts for two waves. They depend on the seed and the time alone, so the
 * streams of several shards add up to the same distribution as a single stream.
 */
public final class TenantTraffic implements TrafficModel {
  private static final int WAVES_PER_CAMPAIGN = 2;
  private static final double HOT_PUBLISH_SHARE = 0.1;

  /** A third of the campaigns have their audience replaced 2-6 s before they start. */
  private static final int LANES_PER_REPLACED_AUDIENCE = 3;

  private static final long MIN_REPLACEMENT_LEAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_REPLACEMENT_LEAD_NANOS = Duration.ofSeconds(6).toNanos();

  /** A send to the members of {@code audience}, which is an operand of {@code query}. */
  record TenantCampaign(
      Query query, SyntheticSegment audience, boolean ordered, long startNanos, long endNanos) {}

  final TrafficSettings settings;
  final TenantSchedule schedule;

  private final Dataset dataset;
  private final Zipf tenantRanks;
  private final List<TenantExpressions> tenants;
  private final long campaignSeed;
  private final long checkSeed;
  private final long publishSeed;
  private final long countSeed;

  public TenantTraffic(
      Dataset dataset, TrafficSettings settings, int warmUpSeconds, int measuredSeconds) {
    Arguments.checkRange("tenantCount", dataset.getTenants().size(), 1, Integer.MAX_VALUE);
    this.dataset = dataset;
    this.settings = settings;
    schedule = new TenantSchedule(warmUpSeconds, measuredSeconds);
    var seeds = new SplittableRandom(settings.seed()).split();
    campaignSeed = seeds.nextLong();
    checkSeed = seeds.nextLong();
    publishSeed = seeds.nextLong();
    countSeed = seeds.nextLong();
    tenantRanks = new Zipf(dataset.getTenants().size(), settings.zipfExponent());
    tenants =
        dataset.getTenants().stream()
            .map(tenant ->
                new TenantExpressions(
                    tenant, dataset.getOptedOut(), settings.zipfExponent(), seeds.nextLong()))
            .toList();
  }

  @Override
  public Dataset getDataset() {
    return dataset;
  }

  @Override
  public TrafficSettings getSettings() {
    return settings;
  }

  @Override
  public Supplier<CheckRequest> createRequestStream(int shardIndex, int shardCount) {
    Arguments.checkRange("shardIndex", shardIndex, 0, shardCount - 1L);
    return new TenantCheckStream(this, Hashing.computeHash(checkSeed, shardIndex), shardCount);
  }

  Query sampleStandingExpression(SplittableRandom random) {
    return tenants.get(tenantRanks.sampleRank(random)).sampleStandingExpression(random);
  }

  /** Returns the campaign that runs in {@code lane} at {@code timeNanos}. */
  TenantCampaign createCampaign(int lane, long timeNanos) {
    int latestWave = schedule.findWave(timeNanos);
    int wave = latestWave - Math.floorMod(latestWave - lane, WAVES_PER_CAMPAIGN);
    var random =
        new SplittableRandom(Hashing.computeHash(campaignSeed, ((long) lane << 32) + wave));
    TenantExpressions tenant = tenants.get(tenantRanks.sampleRank(random));
    SyntheticSegment audience = tenant.sampleCampaignAudience(random);
    return new TenantCampaign(
        tenant.createQuery(audience, random),
        audience,
        /* ordered= */ lane / WAVES_PER_CAMPAIGN % 2 == 1,
        TimeUnit.SECONDS.toNanos(schedule.getWaveStartSecond(wave)),
        TimeUnit.SECONDS.toNanos(schedule.getWaveStartSecond(wave + WAVES_PER_CAMPAIGN)));
  }

  @Override
  public List<Publish> getPublishes(long endNanos) {
    if (settings.publishesPerHour() == 0) {
      return List.of();
    }
    var random = new SplittableRandom(publishSeed);
    List<Publish> publishes = createAudienceReplacements(random.split(), endNanos);
    double meanGapNanos = (double) Duration.ofHours(1).toNanos() / settings.publishesPerHour();
    long timeNanos = Math.round(random.nextExponential() * meanGapNanos);
    while (timeNanos < endNanos) {
      publishes.add(samplePublish(random, timeNanos));
      double factor = schedule.getPublishRateFactor(timeNanos);
      timeNanos += Math.round(random.nextExponential() * meanGapNanos / factor);
    }
    publishes.sort(Comparator.comparingLong(Publish::timeNanos));
    return publishes;
  }

  private List<Publish> createAudienceReplacements(SplittableRandom random, long endNanos) {
    List<Publish> publishes = new ArrayList<>();
    for (int lane = 0; lane < settings.campaignCount(); lane += LANES_PER_REPLACED_AUDIENCE) {
      for (TenantCampaign campaign = createCampaign(lane, 0);
          campaign.startNanos < endNanos;
          campaign = createCampaign(lane, campaign.endNanos)) {
        long leadNanos = random.nextLong(MIN_REPLACEMENT_LEAD_NANOS, MAX_REPLACEMENT_LEAD_NANOS);
        if (campaign.startNanos >= leadNanos) {
          publishes.add(
              new Publish(
                  campaign.startNanos - leadNanos, campaign.audience, Publish.Kind.REPLACEMENT));
        }
      }
    }
    return publishes;
  }

  /** A hot segment is a random operand of a random check, and so often {@code opted-out}. */
  private Publish samplePublish(SplittableRandom random, long timeNanos) {
    if (random.nextDouble() >= HOT_PUBLISH_SHARE) {
      List<SyntheticSegment> segments = dataset.getOtherSegments();
      return new Publish(
          timeNanos, segments.get(random.nextInt(segments.size())), Publish.Kind.COLD_REPLACEMENT);
    }
    Query query =
        random.nextDouble() < TenantCheckStream.TRIGGERED_SHARE
            ? sampleStandingExpression(random)
            : createCampaign(random.nextInt(settings.campaignCount()), timeNanos).query;
    List<SyntheticSegment> operands = query.operands();
    return new Publish(
        timeNanos, operands.get(random.nextInt(operands.size())), Publish.Kind.UPDATE);
  }

  @Override
  public List<Count> getCounts(long endNanos) {
    return Count.createSchedule(dataset, settings.countsPerHour(), countSeed, endNanos);
  }

  @Override
  public List<Phase> getPhases() {
    return schedule.getPhases();
  }
}
