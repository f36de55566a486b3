package io.roost.reader.fleet;

import static java.util.stream.Collectors.toSet;

import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import java.util.Set;

/** Shows the rates of a {@link SavedAssignment} to tests in other packages. */
public final class SavedRates {
  private SavedRates() {}

  /** Saves a high rate for {@code segment}, in an assignment without members. */
  public static void writeHotSegment(ObjectStore store, String segment) {
    var saved =
        SavedAssignment.of(
            Assignment.EMPTY,
            List.of(new SegmentRate(segment, 1000, 1000, 100)),
            KeyDistribution.UNIFORM,
            RangeLoad.UNIFORM);
    store.put(SavedAssignment.KEY, saved.encode(), WriteCondition.NONE);
  }

  public static Set<String> readSegments(ObjectStore store) {
    return store
        .get(SavedAssignment.KEY)
        .flatMap(object -> SavedAssignment.decode(object.content()))
        .stream()
        .flatMap(saved -> saved.rateSlices().stream())
        .flatMap(List::stream)
        .map(SegmentRate::segment)
        .collect(toSet());
  }
}
