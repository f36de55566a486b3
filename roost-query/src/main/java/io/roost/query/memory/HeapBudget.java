package io.roost.query.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;

/**
 * The parent of all budgets on a reader's heap, whose initial limits add up to more than it holds.
 * One thread at a time uses an instance.
 *
 * <p>A fixed holder, such as the catalog or the open connections, has a documented limit of its
 * own, and is charged what it holds now. The elastic budgets divide the rest. Each is charged its
 * whole limit, so no request can allocate past the parent between two calls of {@link
 * #updateLimits}. See journal/decisions/heap-budget.md.
 */
public final class HeapBudget {
  /**
   * Shenandoah keeps 8% for copying and waste, and runs without a break while under 20% are free.
   * The elastic budgets are never all full, which covers the difference.
   */
  private static final double MAX_LIVE_SHARE = 0.75;

  /** The objects of an idle reader with an empty catalog. */
  private static final long RUNTIME_BYTES = 11 << 20;

  private record ElasticBudget(long maxBytes, double minShare, DoubleConsumer shareSetter) {}

  private final long limitBytes;
  private final List<LongSupplier> fixedHolders = new ArrayList<>();
  private final List<ElasticBudget> elasticBudgets = new ArrayList<>();

  public HeapBudget(long heapBytes) {
    limitBytes = (long) (MAX_LIVE_SHARE * (double) heapBytes) - RUNTIME_BYTES;
  }

  public void addFixedHolder(LongSupplier usedBytes) {
    fixedHolders.add(usedBytes);
  }

  /**
   * Adds a budget, which shrinks only once all earlier ones have their minimum.
   *
   * @param shareSetter sets its limit to a share of {@code maxBytes}, from {@code minShare} to 1
   */
  public void addElasticBudget(long maxBytes, double minShare, DoubleConsumer shareSetter) {
    elasticBudgets.add(new ElasticBudget(maxBytes, minShare, shareSetter));
  }

  /**
   * Fits the elastic budgets into what the fixed holders leave, and returns false if even their
   * minimums exceed that.
   */
  public boolean updateLimits() {
    long excessBytes =
        fixedHolders.stream().mapToLong(LongSupplier::getAsLong).sum()
            + elasticBudgets.stream().mapToLong(ElasticBudget::maxBytes).sum()
            - limitBytes;
    for (ElasticBudget budget : elasticBudgets) {
      long cutBytes =
          Math.clamp(excessBytes, 0, (long) ((1 - budget.minShare) * (double) budget.maxBytes));
      excessBytes -= cutBytes;
      budget.shareSetter.accept(1 - (double) cutBytes / (double) budget.maxBytes);
    }
    return excessBytes <= 0;
  }
}
