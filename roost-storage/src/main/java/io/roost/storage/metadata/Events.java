package io.roost.storage.metadata;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * At most one dated addition and one dated removal for each id. Immutable.
 *
 * <p>An event's <em>stamp</em> is twice its Unix time in microseconds, plus 1 for an addition. So
 * of two events the greater stamp wins, and a tie in time goes to the addition.
 */
public final class Events {
  private static final Duration MAX_TIME_AHEAD = Duration.ofMinutes(1);
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59Z");

  /** In ascending signed order, with a removal before the addition of its id. */
  private final int[] ids;

  private final long[] stamps;

  /** Tests one event. */
  public interface Filter {
    boolean acceptsEvent(int id, long stamp);
  }

  private Events(int[] ids, long[] stamps) {
    this.ids = ids;
    this.stamps = stamps;
  }

  /** Keeps the latest addition and the latest removal of each of the {@code ids}. */
  public static Events of(int[] ids, long[] stamps) {
    long[] order =
        IntStream.range(0, ids.length)
            .mapToLong(index -> (long) ids[index] << 32 | (stamps[index] & 1) << 31 | index)
            .sorted()
            .toArray();
    int[] distinctIds = new int[ids.length];
    long[] greatestStamps = new long[ids.length];
    int last = -1;
    for (long entry : order) {
      int index = (int) entry & Integer.MAX_VALUE;
      if (last < 0
          || distinctIds[last] != ids[index]
          || isAddition(greatestStamps[last]) != isAddition(stamps[index])) {
        distinctIds[++last] = ids[index];
      }
      greatestStamps[last] = Math.max(greatestStamps[last], stamps[index]);
    }
    return new Events(
        Arrays.copyOf(distinctIds, last + 1), Arrays.copyOf(greatestStamps, last + 1));
  }

  /** Fails with {@code invalid_argument} unless {@code time} lies in the years 1970 to 9999. */
  public static long createStamp(Instant time, boolean isAddition) {
    if (time.getEpochSecond() <= 0 || time.isAfter(MAX_TIME)) {
      throw Arguments.createError(
          "as_of must be after %s and before the year 10000, got %s"
              .formatted(Instant.EPOCH, time));
    }
    return 2 * ChronoUnit.MICROS.between(Instant.EPOCH, time) + (isAddition ? 1 : 0);
  }

  /** Fails with {@code guard_refused} if the time of {@code stamp} is too far after {@code now}. */
  public static void checkNotAhead(long stamp, Instant now) {
    if (getTime(stamp).isAfter(now.plus(MAX_TIME_AHEAD))) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "as_of %s is over %d s ahead of the publisher's clock, which shows %s"
              .formatted(getTime(stamp), MAX_TIME_AHEAD.toSeconds(), now));
    }
  }

  public static Instant getTime(long stamp) {
    return Instant.EPOCH.plus(stamp / 2, ChronoUnit.MICROS);
  }

  public static boolean isAddition(long stamp) {
    return (stamp & 1) == 1;
  }

  public int size() {
    return ids.length;
  }

  /** Returns the greatest stamp of {@code id}, or 0 if it has none. */
  public long getStamp(int id) {
    int index = Arrays.binarySearch(ids, id);
    if (index < 0) {
      return 0;
    }
    int other = isAddition(stamps[index]) ? index - 1 : index + 1;
    return other >= 0 && other < ids.length && ids[other] == id
        ? Math.max(stamps[index], stamps[other])
        : stamps[index];
  }

  public IntStream streamIds() {
    return Arrays.stream(ids);
  }

  /** Returns the stamps in the order of {@link #streamIds}. */
  public LongStream streamStamps() {
    return Arrays.stream(stamps);
  }

  public Events selectEvents(Filter filter) {
    return selectIndexes(index -> filter.acceptsEvent(ids[index], stamps[index]));
  }

  public Events selectStamps(LongPredicate filter) {
    return selectIndexes(index -> filter.test(stamps[index]));
  }

  /** Returns each id's greatest event, unless {@code findStamp} has a greater stamp for it. */
  public Events dropSuperseded(IntToLongFunction findStamp) {
    return selectIndexes(index ->
        stamps[index] >= Math.max(getStamp(ids[index]), findStamp.applyAsLong(ids[index])));
  }

  /**
   * Sets the {@code indexes} of the events that {@code recorded} supersedes. Its time follows the
   * smaller of the two sizes.
   */
  public void markSuperseded(Events recorded, BitSet indexes) {
    for (int id : recorded.size() < size() ? recorded.ids : ids) {
      int found = Arrays.binarySearch(ids, id);
      long stamp = found < 0 ? 0 : recorded.getStamp(id);
      // An id has at most two events.
      for (int index = Math.max(0, found - 1); index <= found + 1 && index < size(); index++) {
        if (ids[index] == id && stamps[index] < stamp) {
          indexes.set(index);
        }
      }
    }
  }

  public Events dropIndexes(BitSet indexes) {
    return selectIndexes(index -> !indexes.get(index));
  }

  public int computeChecksum() {
    ByteBuffer bytes = ByteBuffer.allocate(ids.length * (Integer.BYTES + Long.BYTES));
    streamIds().forEach(bytes::putInt);
    streamStamps().forEach(bytes::putLong);
    return RecordEncoder.computeChecksum(bytes.array(), bytes.capacity());
  }

  private Events selectIndexes(IntPredicate filter) {
    int[] indexes = IntStream.range(0, ids.length).filter(filter).toArray();
    if (indexes.length == ids.length) {
      return this;
    }
    return new Events(
        Arrays.stream(indexes).map(index -> ids[index]).toArray(),
        Arrays.stream(indexes).mapToLong(index -> stamps[index]).toArray());
  }
}
