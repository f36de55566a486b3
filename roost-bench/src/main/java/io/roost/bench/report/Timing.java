package io.roost.bench.report;

/** A duration whose distribution is recorded over the measured period. */
public enum Timing {
  SCHEDULING_LAG("Driver's scheduling lag"),
  COUNT("Counts"),
  COLD_COUNT("Cold counts"),
  PUBLISH("Publishes"),
  UPDATE("Updates of hot segments"),
  ACKNOWLEDGEMENT("Last byte to acknowledgement");

  private final String label;

  Timing(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }
}
