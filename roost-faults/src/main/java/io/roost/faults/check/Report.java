package io.roost.faults.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The measurements and violations that the checker found in a trace. */
public final class Report {
  private static final int MAX_EXAMPLES_PER_RULE = 5;

  private final List<String> measurements = new ArrayList<>();
  private final List<String> examples = new ArrayList<>();
  private final Map<String, Long> countsByRule = new TreeMap<>();
  private final Set<Promise> violatedPromises = EnumSet.noneOf(Promise.class);

  public synchronized void addMeasurement(String label, Object value) {
    measurements.add(label + ": " + value);
  }

  public synchronized void addViolation(Promise promise, String rule, Object evidence) {
    violatedPromises.add(promise);
    String label = promise + " " + rule;
    if (countsByRule.merge(label, 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
      examples.add("Example of " + label + ": " + evidence);
    }
  }

  public Set<Promise> getViolatedPromises() {
    return Collections.unmodifiableSet(violatedPromises);
  }

  public String formatText() {
    List<String> lines = new ArrayList<>(examples);
    lines.addAll(measurements);
    countsByRule.forEach((rule, count) -> lines.add("VIOLATION " + rule + ": " + count));
    lines.add(violatedPromises.isEmpty() ? "PASSED: no violations" : "FAILED: " + violatedPromises);
    return String.join("\n", lines) + "\n";
  }
}
