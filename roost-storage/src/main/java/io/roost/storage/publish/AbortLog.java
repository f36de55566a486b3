package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.AbortFilter;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes refusals and cancellations of one segment's loads final. Blocking and thread-safe.
 *
 * <p>Invariant: an abort is reported only after its record was stored, and then a compare-and-swap
 * (CAS) replaced a pointer in which the load id had not won. An attempt that read the pointer
 * earlier loses its own CAS. One that reads it later finds the load id in the {@link AbortFilter},
 * and then the record. A record alone proves nothing, because its writer may have stalled before
 * the CAS, so a publisher that finds one repeats the abort.
 *
 * <p>A conflict needs no record: see {@link RebaseRules}.
 */
final class AbortLog {
  static final int PARALLELISM = 256;

  private record PendingFence(
      List<String> loadIds, CompletableFuture<Map<String, LoadLookup>> result) {}

  private final SegmentPublisher publisher;

  /** Concurrent aborts share one CAS, so that a burst of them does not starve the loads. */
  private final Queue<PendingFence> pendingFences = new ConcurrentLinkedQueue<>();

  private final SingleFlight fenceWrite = new SingleFlight();

  AbortLog(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  static AbortRecord createCancellation(String loadId) {
    return new AbortRecord(
        loadId,
        "",
        ErrorCode.CONFLICT,
        "load id " + loadId + " was cancelled; use a new load id to publish it anyway");
  }

  /** Returns the record of {@code refusal}, whose message is for later attempts. */
  static AbortRecord createRefusal(String loadId, String request, RoostException refusal) {
    return new AbortRecord(
        loadId,
        request,
        refusal.getCode(),
        "load id %s was already refused with these parameters and this input, so another try needs a new load id. The reason was: %s"
            .formatted(loadId, refusal.getMessage()));
  }

  /**
   * Returns a record that ends an attempt on {@code pointer}.
   *
   * @param content as in {@link LoadOptions#describeRequest}
   */
  Optional<AbortRecord> findAbort(
      Pointer pointer, String loadId, LoadOptions options, Supplier<String> content) {
    if (!pointer.settings().aborts().mayContainLoad(loadId)) {
      return Optional.empty();
    }
    List<String> requests =
        Stream.of("", options.describeRequest(content.get()), options.requestKey())
            .distinct()
            .toList();
    Map<String, AbortRecord> found = new ConcurrentHashMap<>();
    publisher.environment.forEachInParallel(
        requests,
        requests.size(),
        request -> readRecord(loadId, request).ifPresent(record -> found.put(request, record)));
    return requests.stream().filter(found::containsKey).findFirst().map(found::get);
  }

  /**
   * Aborts the loads of {@code records}, and returns their look-ups by load id. The abort is final
   * unless the look-up has a committed version.
   */
  Map<String, LoadLookup> abortLoads(Collection<AbortRecord> records) {
    publisher.environment.forEachInParallel(records, PARALLELISM, this::writeRecord);
    var fence =
        new PendingFence(
            records.stream().map(AbortRecord::loadId).toList(), new CompletableFuture<>());
    pendingFences.add(fence);
    while (!fence.result.isDone()) {
      fenceWrite.runOrJoin(this::writePendingFences);
    }
    StorageEnvironment.joinFuture(fence.result);
    return fence.result.join();
  }

  LoadLookup abortLoad(AbortRecord record) {
    return requireNonNull(abortLoads(List.of(record)).get(record.loadId()));
  }

  /** A corrupt record still shows by its key that the load was aborted. */
  private Optional<AbortRecord> readRecord(String loadId, String request) {
    String key = AbortRecord.getKey(publisher.segment, loadId, request);
    return MetadataReader.ignoreCorruption(() ->
            publisher.metadata.readObject(
                key, object -> AbortRecord.decode(publisher.segment, key, object.content())))
        .orElseGet(() ->
            Optional.of(
                new AbortRecord(
                    loadId,
                    request,
                    ErrorCode.CONFLICT,
                    "load id " + loadId + " was aborted; use a new load id")));
  }

  private void writeRecord(AbortRecord record) {
    String key = AbortRecord.getKey(publisher.segment, record.loadId(), record.request());
    publisher
        .environment
        .createRetrier()
        .run(() -> publisher.store.put(key, record.encode(), WriteCondition.NONE));
  }

  private void writePendingFences() {
    List<PendingFence> fences = new ArrayList<>();
    for (PendingFence fence = pendingFences.poll(); fence != null; fence = pendingFences.poll()) {
      fences.add(fence);
    }
    List<String> loadIds =
        fences.stream().flatMap(fence -> fence.loadIds.stream()).distinct().toList();
    try {
      Map<String, LoadLookup> lookups =
          Backoff.retryConditionalWrite(publisher.environment, () -> swapPointer(loadIds));
      fences.forEach(fence -> fence.result.complete(lookups));
    } catch (RuntimeException | Error failure) {
      fences.forEach(fence -> fence.result.completeExceptionally(failure));
    }
  }

  private Map<String, LoadLookup> swapPointer(List<String> loadIds) {
    VerifiedPointer observed = publisher.readPointer();
    Pointer pointer = observed.getPointer();
    Map<String, LoadLookup> lookups = new ConcurrentHashMap<>();
    publisher.environment.forEachInParallel(
        loadIds, PARALLELISM, loadId -> lookups.put(loadId, publisher.lookUpLoad(pointer, loadId)));
    List<String> abortedIds =
        lookups.values().stream()
            .filter(lookup -> lookup.committed() == null)
            .map(LoadLookup::loadId)
            .toList();
    if (!abortedIds.isEmpty()) {
      if (observed.stored().isMissing()) {
        ReservedSuffixes.checkNewSegment(publisher.segment);
      }
      publisher.evidence.recordSettings(
          publisher.writePointer(observed, pointer.withAborts(abortedIds)).pointer());
    }
    return lookups;
  }
}
