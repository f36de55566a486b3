package io.roost.bench.driver;

import java.util.List;
import java.util.stream.IntStream;

/** Assigns readers and clients to {@code count} zones, round-robin by index. */
public record Zones(int count) {
  /** Returns the {@code --zone} of the readers and clients in {@code zone}. */
  public String getName(int zone) {
    return "zone-" + zone;
  }

  <T> List<T> selectReaders(List<T> readers, int zone) {
    return IntStream.range(0, readers.size())
        .filter(index -> index % count == zone)
        .mapToObj(readers::get)
        .toList();
  }

  /** Returns one zone, or all of them if there are fewer shards than zones. */
  List<Integer> listClientZones(Shard shard) {
    return shard.count() >= count
        ? List.of(shard.index() % count)
        : IntStream.range(0, count).boxed().toList();
  }
}
