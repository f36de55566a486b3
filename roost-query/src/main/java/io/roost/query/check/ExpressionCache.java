package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.roost.protocol.Expression;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.version.PreparedExpression;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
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
 *
 * <p>A waiting check pins its expression, which then counts toward the capacity even after its
 * eviction. All checks of one expression share that charge.
 */
final class ExpressionCache {
  private static final int PROBE_LENGTH = 8;

  /** Divides the capacity into the share of the expressions that have a minimum version. */
  private static final int MINIMUM_SHARE_DIVISOR = 4;

  @SuppressWarnings("ArrayRecordComponent") // Instances are compared by identity.
  private record Entry(int hash, byte[] text, PreparedExpression prepared, int weight) {}

  /** An expression that waiting checks retain. */
  private static final class Pin {
    final Reservation reservation;
    int checkCount;
    boolean isEvicted;

    Pin(Reservation reservation) {
      this.reservation = reservation;
    }
  }

  private final @Nullable Entry[] slots;
  private final boolean[] isReferenced;
  private final Budget pinBudget;

  // Guarded by the monitor.
  private final SequencedSet<Entry> entriesWithMinimums = new LinkedHashSet<>();
  private final Map<PreparedExpression, Pin> pins = new HashMap<>();
  private long evictedPinBytes;
  private long bytesWithMinimums;
  private long usedBytes;
  private int evictionIndex;

  ExpressionCache(long capacityBytes) {
    this.pinBudget = new Budget("expressions", capacityBytes);
    long entryCount = capacityBytes / PreparedExpression.MIN_HEAP_BYTES;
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
    return usedBytes + evictedPinBytes;
  }

  /** Sets the capacity to {@code share} of the initial one. */
  synchronized void scaleCapacity(double share) {
    pinBudget.scaleLimits(share);
    evictExcessEntries();
  }

  /** Charges {@code prepared} until {@link #unpinExpression}, or throws {@code overloaded}. */
  synchronized void pinExpression(PreparedExpression prepared, int client) {
    Pin pin = pins.get(prepared);
    if (pin == null) {
      pin = new Pin(pinBudget.reserveBytes(client, prepared.getHeapBytes()));
      pins.put(prepared, pin);
    }
    pin.checkCount++;
  }

  synchronized void unpinExpression(PreparedExpression prepared) {
    Pin pin = requireNonNull(pins.get(prepared));
    if (--pin.checkCount == 0) {
      pins.remove(prepared);
      pin.reservation.close();
      evictedPinBytes -= pin.isEvicted ? prepared.getHeapBytes() : 0;
    }
  }

  private PreparedExpression parseExpression(int hash, byte[] text) {
    Expression expression = Expression.parse(new String(text, UTF_8));
    PreparedExpression prepared = new PreparedExpression(expression);
    addEntry(new Entry(hash, text, prepared, prepared.getHeapBytes()));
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
    evictExcessEntries();
  }

  private void evictExcessEntries() {
    long capacityBytes = pinBudget.getLimitBytes();
    while (usedBytes > 0 && usedBytes + evictedPinBytes > capacityBytes) {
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
      Pin pin = pins.get(entry.prepared);
      if (pin != null) {
        pin.isEvicted = true;
        evictedPinBytes += entry.weight;
      }
      if (entriesWithMinimums.remove(entry)) {
        bytesWithMinimums -= entry.weight;
      }
    }
  }

  private int getSlotIndex(int position) {
    return position & (slots.length - 1);
  }
}
