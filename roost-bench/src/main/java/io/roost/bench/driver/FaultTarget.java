package io.roost.bench.driver;

import io.roost.protocol.Arguments;
import java.util.List;
import java.util.stream.IntStream;

/** The readers that a fault affects. */
public sealed interface FaultTarget {
  /** Readers with consecutive indexes, which lie in different zones as far as possible. */
  record Count(int readerCount) implements FaultTarget {}

  /** Every reader of one zone. */
  record Zone() implements FaultTarget {}

  /** The whole fleet. */
  record All() implements FaultTarget {}

  /** Parses a number, {@code zone} or {@code all}. */
  static FaultTarget parse(String text) {
    return switch (text) {
      case "zone" -> new Zone();
      case "all" -> new All();
      default -> new Count((int) Arguments.parseDecimal("scenario readers", text, 1, 1_000));
    };
  }

  /** Selects from {@code readers}. {@code offset} determines the first reader or the zone. */
  default <T> List<T> selectReaders(List<T> readers, int zoneCount, int offset) {
    return switch (this) {
      case Count(int readerCount) ->
          IntStream.range(offset, offset + readerCount)
              .mapToObj(index -> readers.get(index % readers.size()))
              .toList();
      case Zone() ->
          new Zones(zoneCount).selectReaders(readers, offset % Math.min(zoneCount, readers.size()));
      case All() -> readers;
    };
  }
}
