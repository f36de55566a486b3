package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Expression;
import io.roost.query.version.PreparedExpression;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of prepared expressions, keyed by a slice of request bytes so that a hit
 * allocates nothing.
 *
 * <p>An entry lies within {@link #PROBE_LENGTH} slots of its hash. Lookups read the slots without
 * locking, which is safe because entries are immutable. Eviction follows the CLOCK algorithm, in
 * which only an entry's first hit in a round writes.
 *
 * <p>An HTTP or RESP client writes its last-seen versions into the text, so each publish adds an
 * expression and leaves an obsolete one. Those are evicted first, in order of insertion, while they
 * take more than their share.
 */
final class ExpressionCache {
  private static final int PROBE_LENGTH = 8;

  /** Divides the capacity into the share of the expressions that have a minimum version. */
  private static final int MINIMUM_SHARE_DIVISOR = 4;

  /** The estimated heap of an entry with its resolution, and of each operand in it. */
  private static final int ENTRY_BYTES = 200;

  private static final int OPERAND_BYTES = 240;

  @SuppressWarnings("ArrayRecordComponent") // Instances are compared by identity.
  private record Entry(int hash, byte[] text, PreparedExpression prepared, int weight) {}

  private final @Nullable Entry[] slots;
  private final boolean[] isReferenced;
  private final long capacityBytes;

  // Guarded by the monitor.
  private final SequencedSet<Entry> entriesWithMinimums = new LinkedHashSet<>();
  private long bytesWithMinimums;
  private long usedBytes;
  private int evictionIndex;

  ExpressionCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    long entryCount = capacityBytes / (ENTRY_BYTES + OPERAND_BYTES);
    this.slots =
        new Entry[4 * Integer.highestOneBit(Math.clamp(entryCount, PROBE_LENGTH, 1 << 22))];
    this.isReferenced = new boolean[slots.length];
  }

  /** Returns the expression in {@code source[offset, offset + length)}, parsing it if needed. */
  PreparedExpression getExpression(byte[] source, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(source, offset, length);
    int hash = (int) checksum.getValue();
    for (int i = 0; i < PROBE_LENGTH; i++) {
      int slotIndex = getSlotIndex(hash + i);
      Entry entry = slots[slotIndex];
      if (entry != null
          && entry.hash == hash
          && Arrays.equals(entry.text, 0, entry.text.length, source, offset, offset + length)) {
        if (!isReferenced[slotIndex]) {
          isReferenced[slotIndex] = true;
        }
        return entry.prepared;
      }
    }
    return parseExpression(hash, Arrays.copyOfRange(source, offset, offset + length));
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  private PreparedExpression parseExpression(int hash, byte[] text) {
    Expression expression = Expression.parse(new String(text, UTF_8));
    int weight =
        ENTRY_BYTES + 3 * text.length + OPERAND_BYTES * countOperands(expression.getRoot());
    PreparedExpression prepared = new PreparedExpression(expression);
    addEntry(new Entry(hash, text, prepared, weight));
    return prepared;
  }

  private synchronized void addEntry(Entry entry) {
    int slotIndex = chooseSlotIndex(entry.hash);
    clearSlot(slotIndex);
    slots[slotIndex] = entry;
    isReferenced[slotIndex] = false;
    usedBytes += entry.weight;
    Expression expression = entry.prepared.getExpression();
    if (IntStream.range(0, expression.getSegmentCount())
        .anyMatch(index -> expression.getMinimumVersion(index) != 0)) {
      entriesWithMinimums.add(entry);
      bytesWithMinimums += entry.weight;
    }
    while (usedBytes > capacityBytes) {
      if (bytesWithMinimums > capacityBytes / MINIMUM_SHARE_DIVISOR) {
        evictOldestWithMinimum();
      } else {
        evictionIndex = getSlotIndex(evictionIndex + 1);
        if (!isReferenced[evictionIndex]) {
          clearSlot(evictionIndex);
        }
        isReferenced[evictionIndex] = false;
      }
    }
  }

  private void evictOldestWithMinimum() {
    Entry oldest = entriesWithMinimums.getFirst();
    int index = oldest.hash;
    while (!oldest.equals(slots[getSlotIndex(index)])) {
      index++;
    }
    clearSlot(getSlotIndex(index));
  }

  private int chooseSlotIndex(int hash) {
    for (int i = 0; i < PROBE_LENGTH; i++) {
      if (slots[getSlotIndex(hash + i)] == null) {
        return getSlotIndex(hash + i);
      }
    }
    return getSlotIndex(hash + ThreadLocalRandom.current().nextInt(PROBE_LENGTH));
  }

  private void clearSlot(int slotIndex) {
    Entry entry = slots[slotIndex];
    if (entry != null) {
      usedBytes -= entry.weight;
      slots[slotIndex] = null;
      if (entriesWithMinimums.remove(entry)) {
        bytesWithMinimums -= entry.weight;
      }
    }
  }

  private int getSlotIndex(int position) {
    return position & (slots.length - 1);
  }

  private static int countOperands(Expression.Node node) {
    return node instanceof Expression.Operation operation
        ? operation.operands().stream().mapToInt(ExpressionCache::countOperands).sum()
        : 1;
  }
}
