package io.roost.bench.workload;

import io.roost.protocol.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The workloads {@code send}, {@code flat} and {@code burst}. Immutable.
 *
 * <p>Campaigns and popularity depend on the seed and the time alone, so the streams of several
 * shards add up to the same distribution as a single stream.
 */
public final class Traffic implements TrafficModel {
  /** The length of the burst in {@link Workload#BURST}. */
  public static final Duration BURST_DURATION = Duration.ofMinutes(1);

  static final double CAMPAIGN_SHARE = 0.6;
  static final double GLOBAL_SHARE = 0.2;

  static final int BURST_RATE_FACTOR = 3;
  private static final int BURST_PUBLISH_COUNT = 300;
  private static final int PUBLISHES_PER_GLOBAL_PUBLISH = 10;
  private static final int CAMPAIGNS_PER_SHUFFLED_CAMPAIGN = 4;
  static final int AUDIENCE_CARDINALITY_RATIO = 50;
  private static final long MIN_CAMPAIGN_NANOS = Duration.ofSeconds(100).toNanos();
  private static final long MAX_CAMPAIGN_NANOS = Duration.ofSeconds(140).toNanos();

  private final Dataset dataset;
  private final TrafficSettings settings;
  private final Popularity popularity;
  private final List<SyntheticSegment> audiences;
  private final List<Query> segmentQueries;
  private final long burstStartNanos;
  private final long campaignSeed;
  private final long checkSeed;
  private final long publishSeed;
  private final long countSeed;

  public Traffic(Dataset dataset, TrafficSettings settings) {
    this.dataset = dataset;
    this.settings = settings;
    var seeds = new SplittableRandom(settings.seed()).split();
    popularity = new Popularity(dataset, settings, seeds.nextLong());
    campaignSeed = seeds.nextLong();
    checkSeed = seeds.nextLong() + settings.offsetSeconds();
    publishSeed = seeds.nextLong() + settings.offsetSeconds();
    countSeed = seeds.nextLong() + settings.offsetSeconds();
    burstStartNanos = Duration.ofSeconds(settings.burstStartSeconds()).toNanos();
    segmentQueries = dataset.getSegments().stream().map(Query::createIntersection).toList();
    audiences = hasCampaigns() ? listAudiences(dataset, settings) : List.of();
  }

  /** Returns the segments that campaigns may use, or throws if there is none. */
  public static List<SyntheticSegment> listAudiences(Dataset dataset, TrafficSettings settings) {
    long min = settings.minAudienceCardinality();
    long max = min * AUDIENCE_CARDINALITY_RATIO;
    List<SyntheticSegment> audiences =
        dataset.getOtherSegments().stream()
            .filter(segment -> segment.getCardinality() >= min && segment.getCardinality() <= max)
            .toList();
    if (audiences.isEmpty()) {
      throw Arguments.createError(
          "minAudienceCardinality is %d, but no segment has %d..%d members"
              .formatted(min, min, max));
    }
    return audiences;
  }

  @Override
  public Dataset getDataset() {
    return dataset;
  }

  @Override
  public TrafficSettings getSettings() {
    return settings;
  }

  /** Returns the endless stream of checks of one of {@code shardCount} load drivers. */
  public CheckStream createCheckStream(int shardIndex, int shardCount) {
    Arguments.checkRange("shardIndex", shardIndex, 0, shardCount - 1L);
    return new CheckStream(
        this, popularity, Hashing.computeHash(checkSeed, shardIndex), shardCount);
  }

  @Override
  public Supplier<CheckRequest> createRequestStream(int shardIndex, int shardCount) {
    CheckStream checks = createCheckStream(shardIndex, shardCount);
    return () -> {
      checks.advance();
      return new CheckRequest(
          checks.getTimeNanos(), checks.getKind(), checks.getQuery(), new long[] {checks.getId()});
    };
  }

  /** Returns the query that consists of one segment. */
  public Query getSegmentQuery(int segmentIndex) {
    return segmentQueries.get(segmentIndex);
  }

  /** Returns the arrival rate of all shards together. */
  public double getChecksPerSecond(long timeNanos) {
    return settings.checksPerSecond() * (isInBurst(timeNanos) ? BURST_RATE_FACTOR : 1);
  }

  /**
   * Returns, by segment index, the probability that a check at {@code timeNanos} tests that segment
   * alone. The remainder belongs to the campaigns in equal parts.
   */
  public double[] getSegmentShares(long timeNanos) {
    double[] shares = new double[segmentQueries.size()];
    if (hasCampaigns()) {
      Arrays.fill(shares, 0, Dataset.GLOBAL_COUNT, GLOBAL_SHARE / Dataset.GLOBAL_COUNT);
    }
    popularity.addShares(shares, hasCampaigns() ? 1 - CAMPAIGN_SHARE - GLOBAL_SHARE : 1, timeNanos);
    return shares;
  }

  /** Returns the campaigns that run at {@code timeNanos}, one per lane. */
  public List<Campaign> getCampaigns(long timeNanos) {
    List<Campaign> campaigns = new ArrayList<>();
    long offsetNanos = Duration.ofSeconds(settings.offsetSeconds()).toNanos();
    for (int lane = 0; hasCampaigns() && lane < settings.campaignCount(); lane++) {
      // The first campaigns are under way at time 0, so that the lanes do not change together.
      long startNanos = -MIN_CAMPAIGN_NANOS * lane / settings.campaignCount() - offsetNanos;
      campaigns.add(advanceCampaign(lane, createCampaign(lane, 0, startNanos), timeNanos));
    }
    return campaigns;
  }

  /** Returns {@code known} or its successor in {@code lane} that runs at {@code timeNanos}. */
  Campaign advanceCampaign(int lane, Campaign known, long timeNanos) {
    Campaign campaign = known;
    while (campaign.endNanos() <= timeNanos) {
      campaign = createCampaign(lane, campaign.sequence() + 1, campaign.endNanos());
    }
    return campaign;
  }

  private Campaign createCampaign(int lane, int sequence, long startNanos) {
    var random =
        new SplittableRandom(Hashing.computeHash(campaignSeed, ((long) lane << 32) | sequence));
    SyntheticSegment audience = audiences.get(random.nextInt(audiences.size()));
    return new Campaign(
        Query.createExclusion(audience, dataset.getEuResidents(), dataset.getOptedOut()),
        (lane + sequence + 1) % CAMPAIGNS_PER_SHUFFLED_CAMPAIGN != 0,
        startNanos,
        startNanos + random.nextLong(MIN_CAMPAIGN_NANOS, MAX_CAMPAIGN_NANOS),
        sequence);
  }

  @Override
  public List<Publish> getPublishes(long endNanos) {
    var random = new SplittableRandom(publishSeed);
    SplittableRandom burstRandom = random.split();
    List<Publish> publishes = new ArrayList<>();
    for (long timeNanos : getPeriodicTimes(settings.publishesPerHour(), endNanos)) {
      int round = publishes.size() / PUBLISHES_PER_GLOBAL_PUBLISH;
      boolean global =
          publishes.size() % PUBLISHES_PER_GLOBAL_PUBLISH == PUBLISHES_PER_GLOBAL_PUBLISH / 2;
      int segmentIndex =
          global ? round % Dataset.GLOBAL_COUNT : popularity.sampleSegmentIndex(random, timeNanos);
      publishes.add(
          new Publish(
              timeNanos, dataset.getSegments().get(segmentIndex), Publish.Kind.REPLACEMENT));
    }
    for (int index = 0;
        settings.workload() == Workload.BURST && index < BURST_PUBLISH_COUNT;
        index++) {
      long timeNanos = burstStartNanos + burstRandom.nextLong(BURST_DURATION.toNanos());
      int segmentIndex = popularity.sampleSegmentIndex(burstRandom, timeNanos);
      if (timeNanos < endNanos) {
        publishes.add(
            new Publish(
                timeNanos, dataset.getSegments().get(segmentIndex), Publish.Kind.REPLACEMENT));
      }
    }
    publishes.sort(Comparator.comparingLong(Publish::timeNanos));
    return publishes;
  }

  @Override
  public List<Count> getCounts(long endNanos) {
    return Count.createSchedule(dataset, settings.countsPerHour(), countSeed, endNanos);
  }

  @Override
  public List<Phase> getPhases() {
    int start = settings.burstStartSeconds();
    return settings.workload() == Workload.BURST
        ? List.of(new Phase("burst", start, start + (int) BURST_DURATION.toSeconds()))
        : List.of();
  }

  static long[] getPeriodicTimes(int eventsPerHour, long endNanos) {
    if (eventsPerHour == 0) {
      return new long[0];
    }
    long periodNanos = Duration.ofHours(1).toNanos() / eventsPerHour;
    return LongStream.iterate(periodNanos / 2, time -> time < endNanos, time -> time + periodNanos)
        .toArray();
  }

  private boolean hasCampaigns() {
    return settings.workload() != Workload.FLAT;
  }

  private boolean isInBurst(long timeNanos) {
    return settings.workload() == Workload.BURST
        && timeNanos >= burstStartNanos
        && timeNanos < burstStartNanos + BURST_DURATION.toNanos();
  }
}
