package io.roost.reader.fleet;

import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Shows the rates of a {@link SavedAssignment} to tests in other packages. */
public final class SavedRates {
  private SavedRates() {}

  /** Saves a high rate for {@code segment}, in an assignment without members. */
  public static void writeHotSegment(ObjectStore store, String segment) {
    SavedAssignment.write(
        store, Assignment.EMPTY, List.of(new SegmentRate(segment, 1000, 1000, 100)));
  }

  public static Set<String> readSegments(ObjectStore store) {
    Set<String> segments = new HashSet<>();
    var _ =
        SavedAssignment.read(store, rates -> rates.forEach(rate -> segments.add(rate.segment())));
    return segments;
  }
}
