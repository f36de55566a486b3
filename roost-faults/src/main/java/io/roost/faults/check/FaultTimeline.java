package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the injected faults that overlap an interval. */
final class FaultTimeline {
  private final Map<Event.Effect, List<Event.Injection>> injectionsByEffect;
  private final List<Event.PointerDamage> pointerDamages;
  private final List<Event.Pause> pauses;

  FaultTimeline(Trace trace) throws IOException {
    injectionsByEffect =
        trace.readEvents(Event.Injection.class).stream()
            .collect(Collectors.groupingBy(Event.Injection::effect));
    pointerDamages = trace.readEvents(Event.PointerDamage.class);
    pauses = trace.readEvents(Event.Pause.class);
  }

  Stream<Event.Pause> findPauses(String process) {
    return pauses.stream().filter(pause -> pause.process().equals(process));
  }

  List<Event.Injection> getInjections(Event.Effect effect) {
    return injectionsByEffect.getOrDefault(effect, List.of());
  }

  boolean overlapsInjection(
      Event.Effect effect, int readerIndex, long startMicros, long endMicros) {
    return getInjections(effect).stream()
        .anyMatch(fault ->
            fault.affectsReader(readerIndex)
                && fault.startMicros() <= endMicros
                && startMicros <= fault.endMicros());
  }

  long sumOverlapMicros(Event.Effect effect, long startMicros, long endMicros) {
    return getInjections(effect).stream()
        .mapToLong(fault ->
            Math.min(fault.endMicros(), endMicros) - Math.max(fault.startMicros(), startMicros))
        .filter(micros -> micros > 0)
        .sum();
  }

  /** Returns the start of the first damage that was unrepaired at or after {@code timeMicros}. */
  long findPointerDamageStart(int segmentIndex, long timeMicros) {
    return pointerDamages.stream()
        .filter(damage -> damage.segmentIndex() == segmentIndex && damage.endMicros() >= timeMicros)
        .mapToLong(Event.PointerDamage::startMicros)
        .min()
        .orElse(SegmentHistory.NEVER);
  }

  boolean explainsCorruption(Exchange exchange) {
    return exchange.getOutcome() == Outcome.CORRUPT_DATA
        && overlapsInjection(
            Event.Effect.CORRUPTION,
            Trace.ANY_READER,
            exchange.startMicros(),
            exchange.endMicros());
  }

  boolean overlapsPointerDamage(int segmentIndex, long startMicros, long endMicros) {
    return findPointerDamageStart(segmentIndex, startMicros) <= endMicros;
  }
}
