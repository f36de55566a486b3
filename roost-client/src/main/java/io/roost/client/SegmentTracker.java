package io.roost.client;

import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What replies have revealed about each segment, and a bounded cache of parsed expressions.
 *
 * <p>A segment's state is never evicted, because that would forget a last-seen version. It is
 * created only by a reply, so names that do not exist cost no memory. Thread-safe.
 */
final class SegmentTracker {
  static final TaggedVersion NO_VERSION = new TaggedVersion(0, TaggedVersion.NO_TAG);

  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final int BYTES_PER_EXPRESSION = 256;
  private static final int BYTES_PER_CHARACTER = 16;

  /** The newest version seen of one segment, and that version's layout. */
  static final class SegmentState {
    volatile TaggedVersion version = NO_VERSION;
    volatile int layout = PartitionScheme.ASSUMED_LAYOUT;
  }

  final boolean sendsLastSeenVersions;

  private final Map<String, SegmentState> states = new ConcurrentHashMap<>();
  private final Map<String, TrackedExpression> expressions = new ConcurrentHashMap<>();
  private final AtomicInteger expressionCount = new AtomicInteger();
  private final AtomicLong cachedBytes = new AtomicLong();
  private volatile OperandCache operandCache = new OperandCache(Assignment.EMPTY.serving());

  /** Odd while a state changes. So an even value that has not changed proves that no state has. */
  private volatile long changeCount;

  SegmentTracker(boolean sendsLastSeenVersions) {
    this.sendsLastSeenVersions = sendsLastSeenVersions;
  }

  /** Parses {@code text} unless it is cached, or throws {@code invalid_argument}. */
  TrackedExpression prepareExpression(String text) {
    TrackedExpression expression = expressions.get(text);
    if (expression == null) {
      expression =
          new TrackedExpression(this, Expression.parse(text), expressionCount.getAndIncrement());
      int estimatedBytes = BYTES_PER_EXPRESSION + BYTES_PER_CHARACTER * text.length();
      if (cachedBytes.addAndGet(estimatedBytes) > MAX_CACHED_BYTES) {
        cachedBytes.set(0);
        expressions.clear();
      }
      expressions.put(text, expression);
    }
    return expression;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the rules would cost more than a check.
  OperandCache getOperandCache(Placement placement) {
    OperandCache cache = operandCache;
    if (cache.placement != placement) {
      cache = new OperandCache(placement);
      operandCache = cache;
    }
    return cache;
  }

  long getChangeCount() {
    return changeCount;
  }

  void recordVersion(SegmentState state, long number, long tag, int layout) {
    long knownNumber = state.version.number();
    // Readers of different releases encode the same version's layout differently.
    if (number > knownNumber || (number == knownNumber && layout != state.layout)) {
      changeState(state, new TaggedVersion(number, tag), layout);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this method writes changeCount.
  private synchronized void changeState(SegmentState state, TaggedVersion version, int layout) {
    changeCount++;
    if (version.number() >= state.version.number()) {
      state.layout = layout;
    }
    if (version.number() > state.version.number()) {
      state.version = version;
    }
    changeCount++;
  }

  @Nullable SegmentState findState(String segment) {
    return states.get(segment);
  }

  SegmentState getOrCreateState(String segment) {
    return states.computeIfAbsent(segment, name -> new SegmentState());
  }

  /** Records a tombstone, so that a lagging reader cannot serve the deleted content again. */
  void recordDeletion(String segment, long version) {
    recordVersion(
        getOrCreateState(segment),
        version,
        TaggedVersion.TOMBSTONE_TAG,
        PartitionScheme.SINGLE_PARTITION);
  }
}
