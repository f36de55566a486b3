package io.roost.bench.workload;

import java.util.SplittableRandom;

/**
 * A cursor over checks with Poisson arrivals. Call {@link #advance} before reading each check. It
 * allocates only when a campaign starts. Not thread-safe.
 */
public final class CheckStream {
  /** {@link Variant#NARROW_RANGE}: where the range starts, as a fraction of the ids or members. */
  public static final double NARROW_START = 0.49;

  /** {@link Variant#NARROW_RANGE}: the width of the range, which lies in the middle. */
  public static final double NARROW_WIDTH = 1 - 2 * NARROW_START;

  /** {@link Variant#NARROW_RANGE}: the share of the checks inside the range. */
  public static final double NARROW_SHARE = 0.9;

  /** {@link Variant#HOT_IDS}: the number of hot ids, which are evenly spaced. */
  public static final int HOT_ID_COUNT = 100;

  private final Traffic traffic;
  private final Popularity popularity;
  private final SplittableRandom random;
  private final int shardCount;
  private final Variant variant;
  private final IdSpace idSpace;
  private final Campaign[] campaigns;

  private long timeNanos;
  private CheckKind kind = CheckKind.GLOBAL;
  private Query query;
  private long id;

  CheckStream(Traffic traffic, Popularity popularity, long seed, int shardCount) {
    this.traffic = traffic;
    this.popularity = popularity;
    this.shardCount = shardCount;
    random = new SplittableRandom(seed);
    variant = traffic.getSettings().variant();
    idSpace = traffic.getDataset().getSettings().idSpace();
    campaigns = traffic.getCampaigns(0).toArray(Campaign[]::new);
    query = traffic.getSegmentQuery(0);
  }

  /** Moves to the next check. */
  public void advance() {
    double meanGapNanos = 1e9 * shardCount / traffic.getChecksPerSecond(timeNanos);
    timeNanos += Math.round(random.nextExponential() * meanGapNanos);
    double choice = campaigns.length == 0 ? 1 : random.nextDouble();
    if (choice < Traffic.CAMPAIGN_SHARE) {
      chooseCampaignCheck();
    } else if (choice < Traffic.CAMPAIGN_SHARE + Traffic.GLOBAL_SHARE) {
      kind = CheckKind.GLOBAL;
      query = traffic.getSegmentQuery(random.nextInt(Dataset.GLOBAL_COUNT));
      id = idSpace.getIdAt(sampleFraction());
    } else {
      kind = CheckKind.ZIPF;
      query = traffic.getSegmentQuery(popularity.sampleSegmentIndex(random, timeNanos));
      id =
          random.nextBoolean()
              ? query.operands().getFirst().getMemberAt(sampleFraction())
              : idSpace.getIdAt(sampleFraction());
    }
  }

  private void chooseCampaignCheck() {
    int lane = random.nextInt(campaigns.length);
    Campaign campaign = traffic.advanceCampaign(lane, campaigns[lane], timeNanos);
    campaigns[lane] = campaign;
    kind = campaign.ordered() ? CheckKind.ORDERED_CAMPAIGN : CheckKind.SHUFFLED_CAMPAIGN;
    query = campaign.query();
    double fraction = campaign.ordered() ? campaign.getProgress(timeNanos) : random.nextDouble();
    id = campaign.getAudience().getMemberAt(applyRangeSkew(fraction));
  }

  private double sampleFraction() {
    return variant == Variant.HOT_IDS && random.nextBoolean()
        ? (random.nextInt(HOT_ID_COUNT) + 0.5) / HOT_ID_COUNT
        : applyRangeSkew(random.nextDouble());
  }

  /** The inverse distribution function. It is monotonic, so ordered campaigns stay ordered. */
  private double applyRangeSkew(double uniform) {
    if (variant != Variant.NARROW_RANGE) {
      return uniform;
    }
    double tailShare = (1 - NARROW_SHARE) / 2;
    if (uniform < tailShare) {
      return uniform / tailShare * NARROW_START;
    }
    return uniform < 1 - tailShare
        ? NARROW_START + (uniform - tailShare) / NARROW_SHARE * NARROW_WIDTH
        : 1 - (1 - uniform) / tailShare * NARROW_START;
  }

  /** Returns the scheduled time. */
  public long getTimeNanos() {
    return timeNanos;
  }

  public CheckKind getKind() {
    return kind;
  }

  public Query getQuery() {
    return query;
  }

  public long getId() {
    return id;
  }
}
