package io.roost.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The recent load of one reader or of a fleet, estimated from samples. Rates are per second.
 *
 * @param total the load of all segments, listed or not, under an empty name
 * @param segments in descending order
 */
public record TopSegments(
    int readerCount,
    int unreachableCount,
    Load total,
    double missRateAtHalfMemory,
    double missRateAtDoubleMemory,
    List<Load> segments) {
  public static final int DEFAULT_LIMIT = 20;
  public static final int MAX_LIMIT = 256;

  /** The part of a reader that did not reply. */
  public static final TopSegments UNREACHABLE =
      new TopSegments(0, 1, new Load("", 0, 0, 0, 0), 0, 0, List.of());

  /**
   * One segment's load. Each rate counts an id once for each operand that it was looked up in.
   *
   * @param missRate the part of {@code checkRate} that memory did not answer
   * @param remoteMissRate the part of {@code missRate} that waited for a peer or the store
   */
  public record Load(
      String segment, double checkRate, double missRate, double remoteMissRate, long cachedBytes) {
    public Load add(Load other) {
      return new Load(
          segment,
          checkRate + other.checkRate,
          missRate + other.missRate,
          remoteMissRate + other.remoteMissRate,
          cachedBytes + other.cachedBytes);
    }

    private void writeTo(ByteBuf output) {
      Frames.writeString(output, segment);
      output.writeDoubleLE(checkRate).writeDoubleLE(missRate).writeDoubleLE(remoteMissRate);
      output.writeLongLE(cachedBytes);
    }

    private static Load readFrom(ByteBuf input) {
      return new Load(
          Frames.readString(input),
          input.readDoubleLE(),
          input.readDoubleLE(),
          input.readDoubleLE(),
          input.readLongLE());
    }
  }

  /** The sort key. */
  public enum Order {
    MISSES,
    CHECKS,
    BYTES;

    /** Parses a name in lower case, or throws {@code invalid_argument}. */
    public static Order parse(String name) {
      for (Order order : values()) {
        if (order.formatName().equals(name)) {
          return order;
        }
      }
      throw Arguments.createError(
          "by must be misses, checks or bytes, got " + Arguments.quoteValue(name));
    }

    String formatName() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the order in which the highest load comes first. */
    public Comparator<Load> createComparator() {
      ToDoubleFunction<Load> key =
          switch (this) {
            case MISSES -> Load::missRate;
            case CHECKS -> Load::checkRate;
            case BYTES -> Load::cachedBytes;
          };
      return Comparator.comparingDouble(key)
          .thenComparingDouble(Load::checkRate)
          .reversed()
          .thenComparing(Load::segment);
    }
  }

  /** Returns the load of all {@code parts}, with the first {@code limit} segments. */
  public static TopSegments sum(List<TopSegments> parts, Order order, int limit) {
    Map<String, Load> loads = new HashMap<>();
    parts.forEach(
        part -> part.segments.forEach(load -> loads.merge(load.segment, load, Load::add)));
    return new TopSegments(
        parts.stream().mapToInt(TopSegments::readerCount).sum(),
        parts.stream().mapToInt(TopSegments::unreachableCount).sum(),
        parts.stream().map(TopSegments::total).reduce(UNREACHABLE.total, Load::add),
        parts.stream().mapToDouble(TopSegments::missRateAtHalfMemory).sum(),
        parts.stream().mapToDouble(TopSegments::missRateAtDoubleMemory).sum(),
        loads.values().stream().sorted(order.createComparator()).limit(limit).toList());
  }

  void writeTo(ByteBuf output) {
    total.writeTo(output.writeIntLE(readerCount).writeIntLE(unreachableCount));
    output.writeDoubleLE(missRateAtHalfMemory).writeDoubleLE(missRateAtDoubleMemory);
    segments.forEach(load -> load.writeTo(output));
  }

  static TopSegments readFrom(ByteBuf input) {
    var top =
        new TopSegments(
            input.readIntLE(),
            input.readIntLE(),
            Load.readFrom(input),
            input.readDoubleLE(),
            input.readDoubleLE(),
            new ArrayList<>());
    while (input.isReadable()) {
      top.segments.add(Load.readFrom(input));
    }
    return top;
  }
}
