package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The events of one segment of the update rules.
 *
 * @param loadById in the order of the loads' first calls
 * @param versions ascending
 */
record UpdateRecord(
    Map<String, LoadRecord> loadById,
    List<Event.UpdateVersion> versions,
    List<Event.UpdateRead> reads,
    List<Event.StartRefusal> startRefusals,
    List<Event.PolicyCall> policyCalls,
    List<Event.PolicyRead> policyReads,
    Map<String, List<Event.ForwardedCopy>> copiesByRequestId) {

  /** Returns the record of each segment that has a call, by name. */
  static Map<String, UpdateRecord> readRecords(Trace trace) throws IOException {
    var versions =
        groupEvents(
            trace.readEvents(Event.UpdateVersion.class).stream()
                .sorted(Comparator.comparingLong(Event.UpdateVersion::version))
                .toList(),
            Event.UpdateVersion::segment);
    var reads = groupEvents(trace.readEvents(Event.UpdateRead.class), Event.UpdateRead::segment);
    var startRefusals =
        groupEvents(trace.readEvents(Event.StartRefusal.class), call -> call.update().segment());
    var policyCalls =
        groupEvents(trace.readEvents(Event.PolicyCall.class), call -> call.change().segment());
    var policyReads =
        groupEvents(trace.readEvents(Event.PolicyRead.class), Event.PolicyRead::segment);
    var copies =
        groupEvents(trace.readEvents(Event.ForwardedCopy.class), Event.ForwardedCopy::segment);
    var cancellations =
        groupEvents(trace.readEvents(Event.Cancellation.class), Event.Cancellation::segment);
    Map<String, UpdateRecord> records = new TreeMap<>();
    groupEvents(trace.readEvents(UpdateCall.class), call -> call.update().segment())
        .forEach((segment, calls) -> {
          var copiesByRequestId =
              groupEvents(copies.getOrDefault(segment, List.of()), Event.ForwardedCopy::requestId);
          records.put(
              segment,
              new UpdateRecord(
                  groupLoads(
                      calls, copiesByRequestId, cancellations.getOrDefault(segment, List.of())),
                  versions.getOrDefault(segment, List.of()),
                  reads.getOrDefault(segment, List.of()),
                  startRefusals.getOrDefault(segment, List.of()),
                  policyCalls.getOrDefault(segment, List.of()),
                  policyReads.getOrDefault(segment, List.of()),
                  copiesByRequestId));
        });
    return records;
  }

  private static Map<String, LoadRecord> groupLoads(
      List<UpdateCall> calls,
      Map<String, List<Event.ForwardedCopy>> copiesByRequestId,
      List<Event.Cancellation> cancellations) {
    var cancellationsByLoadId = groupEvents(cancellations, Event.Cancellation::loadId);
    Map<String, LoadRecord> loadById = new LinkedHashMap<>();
    groupEvents(
            calls.stream()
                .sorted(Comparator.comparingLong(call -> call.exchange().startMicros()))
                .toList(),
            call -> call.update().loadId())
        .forEach((loadId, loadCalls) ->
            loadById.put(
                loadId,
                new LoadRecord(
                    loadCalls,
                    copiesByRequestId.getOrDefault(loadId, List.of()),
                    cancellationsByLoadId.getOrDefault(loadId, List.of()).stream()
                        .map(Event.Cancellation::exchange)
                        .toList())));
    return loadById;
  }

  private static <T> Map<String, List<T>> groupEvents(
      List<T> events, Function<T, String> keyFunction) {
    return events.stream()
        .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()));
  }
}
