package io.roost.reader.fleet;

import io.roost.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.Set;

/** Shows the rates of a {@link SavedAssignment} to tests in other packages. */
public final class SavedRates {
  private SavedRates() {}

  public static Set<String> readSegments(ObjectStore store) {
    Set<String> segments = new HashSet<>();
    var _ =
        SavedAssignment.read(store, rates -> rates.forEach(rate -> segments.add(rate.segment())));
    return segments;
  }
}
