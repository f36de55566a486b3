package io.roost.client;

import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What replies have revealed about each segment, and a bounded cache of parsed expressions.
 *
 * <p>A segment's state is never evicted, because that would forget a last-seen version. It is
 * created only by a reply, so names that do not exist cost no memory. Thread-safe.
 */
final class SegmentTracker {
  static final TaggedVersion NO_VERSION = new TaggedVersion(0, TaggedVersion.NO_TAG);

  /** 64 MiB hold about 20,000 expressions of 8 operands. */
  private static final long MAX_CACHED_BYTES =
      Math.max(64 << 20, Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 16));

  private static final int BYTES_PER_EXPRESSION = 256;
  private static final int BYTES_PER_CHARACTER = 16;

  /** Bounds the work of one eviction. */
  private static final int MAX_SPARED_COUNT = 64;

  /** The newest version seen of one segment, and that version's layout. */
  static final class SegmentState {
    volatile TaggedVersion version = NO_VERSION;
    volatile int layout = PartitionScheme.ASSUMED_LAYOUT;
  }

  final boolean sendsLastSeenVersions;

  private final Map<String, SegmentState> states = new ConcurrentHashMap<>();
  private final Map<String, TrackedExpression> expressions = new ConcurrentHashMap<>();
  private final AtomicInteger expressionCount = new AtomicInteger();
  private final long maxCachedBytes;

  /** Its lock guards it, {@code cachedBytes} and the changes of {@code expressions}. */
  private final Queue<TrackedExpression> evictionOrder = new ArrayDeque<>();

  private long cachedBytes;
  private volatile OperandCache operandCache = new OperandCache(Assignment.EMPTY.serving());

  /** Odd while a state changes. So an even value that has not changed proves that no state has. */
  private volatile long changeCount;

  SegmentTracker(boolean sendsLastSeenVersions) {
    this(sendsLastSeenVersions, MAX_CACHED_BYTES);
  }

  SegmentTracker(boolean sendsLastSeenVersions, long maxCachedBytes) {
    this.maxCachedBytes = maxCachedBytes;
    this.sendsLastSeenVersions = sendsLastSeenVersions;
  }

  /** Parses {@code text} unless it is cached, or throws {@code invalid_argument}. */
  TrackedExpression prepareExpression(String text) {
    TrackedExpression expression = expressions.get(text);
    if (expression == null) {
      expression =
          new TrackedExpression(this, Expression.parse(text), expressionCount.getAndIncrement());
      expression = cacheExpression(text, expression);
    } else if (!expression.isReused) {
      expression.isReused = true;
    }
    return expression;
  }

  /** Evicts one expression at a time, and spares those that were used since the last round. */
  private TrackedExpression cacheExpression(String text, TrackedExpression expression) {
    synchronized (evictionOrder) {
      TrackedExpression known = expressions.putIfAbsent(text, expression);
      if (known != null) {
        return known;
      }
      cachedBytes += estimateBytes(expression);
      for (int count = 0; cachedBytes > maxCachedBytes && !evictionOrder.isEmpty(); count++) {
        TrackedExpression oldest = evictionOrder.remove();
        if (oldest.isReused && count < MAX_SPARED_COUNT) {
          oldest.isReused = false;
          evictionOrder.add(oldest);
        } else {
          expressions.remove(oldest.expression.getText());
          cachedBytes -= estimateBytes(oldest);
        }
      }
      evictionOrder.add(expression);
      return expression;
    }
  }

  private static long estimateBytes(TrackedExpression tracked) {
    return BYTES_PER_EXPRESSION
        + (long) BYTES_PER_CHARACTER * tracked.expression.getText().length();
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
