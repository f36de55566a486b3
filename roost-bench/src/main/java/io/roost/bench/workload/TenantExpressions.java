package io.roost.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The expressions of one tenant: unions of its audiences, less some of its suppression lists and
 * the global {@code opted-out}. Operands and standing expressions are chosen by Zipf popularity.
 * Immutable.
 */
final class TenantExpressions {
  private static final int MIN_OPERAND_COUNT = 2;
  private static final int MAX_OPERAND_COUNT = 32;

  /** Of the exponential distribution. Rounded down and capped, it gives 8 operands on average. */
  private static final double MEAN_EXTRA_OPERAND_COUNT = 6.55;

  private static final int OPERANDS_PER_SUPPRESSION_LIST = 3;
  private static final int AUDIENCES_PER_STANDING_EXPRESSION = 15;

  /** A campaign goes to the largest of this many audiences. */
  private static final int CAMPAIGN_CANDIDATE_COUNT = 20;

  private final SyntheticSegment optedOut;
  private final Ranking<SyntheticSegment> audiences;
  private final Ranking<SyntheticSegment> suppressionLists;
  private final Ranking<Query> standingExpressions;

  private record Ranking<T>(List<T> items, Zipf ranks) {
    static <T> Ranking<T> createShuffled(List<T> items, double exponent, SplittableRandom random) {
      List<T> shuffled = new ArrayList<>(items);
      Collections.shuffle(shuffled, random);
      return new Ranking<>(shuffled, new Zipf(items.size(), exponent));
    }

    T sampleItem(SplittableRandom random) {
      return items.get(ranks.sampleRank(random));
    }

    /** Adds items until {@code selection} has {@code size}. The next rank replaces a duplicate. */
    List<T> extendSelection(List<T> selection, int size, SplittableRandom random) {
      while (selection.size() < size) {
        int rank = ranks.sampleRank(random);
        while (selection.contains(items.get(rank))) {
          rank = (rank + 1) % items.size();
        }
        selection.add(items.get(rank));
      }
      return selection;
    }
  }

  TenantExpressions(Tenant tenant, SyntheticSegment optedOut, double zipfExponent, long seed) {
    this.optedOut = optedOut;
    var random = new SplittableRandom(seed);
    audiences = Ranking.createShuffled(tenant.audiences(), zipfExponent, random);
    suppressionLists = Ranking.createShuffled(tenant.suppressionLists(), zipfExponent, random);
    List<Query> queries =
        Stream.generate(() -> createQuery(audiences.sampleItem(random), random))
            .limit(tenant.audiences().size() / AUDIENCES_PER_STANDING_EXPRESSION)
            .toList();
    standingExpressions = Ranking.createShuffled(queries, zipfExponent, random);
  }

  /** Returns one of the expressions that the tenant's triggered mail uses throughout a run. */
  Query sampleStandingExpression(SplittableRandom random) {
    return standingExpressions.sampleItem(random);
  }

  /** Returns a large audience, regardless of its popularity, so it is usually not cached. */
  SyntheticSegment sampleCampaignAudience(SplittableRandom random) {
    return random
        .ints(CAMPAIGN_CANDIDATE_COUNT, 0, audiences.items.size())
        .mapToObj(audiences.items::get)
        .max(Comparator.comparingLong(SyntheticSegment::getCardinality))
        .orElseThrow();
  }

  /** Returns a new expression whose union has {@code audience} at a random index. */
  Query createQuery(SyntheticSegment audience, SplittableRandom random) {
    int extraCount = (int) (random.nextExponential() * MEAN_EXTRA_OPERAND_COUNT);
    int tenantOperandCount = Math.min(MAX_OPERAND_COUNT, MIN_OPERAND_COUNT + extraCount) - 1;
    int suppressionCount = tenantOperandCount / OPERANDS_PER_SUPPRESSION_LIST;
    List<SyntheticSegment> included =
        audiences.extendSelection(
            new ArrayList<>(List.of(audience)), tenantOperandCount - suppressionCount, random);
    Collections.shuffle(included, random);
    List<SyntheticSegment> excluded =
        suppressionLists.extendSelection(new ArrayList<>(), suppressionCount, random);
    excluded.add(optedOut);
    return Query.createUnion(included, excluded);
  }
}
