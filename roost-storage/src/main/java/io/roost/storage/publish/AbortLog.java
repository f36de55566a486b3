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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /**
   * A record with this request aborts nothing. It shows that the load id has records under keys
   * that release 0.6.0 did not write, so that a false hit of the filter need not read those.
   */
  private static final String MARKER_REQUEST = "marker";

  /** The abort of {@code name}. The request of {@code record} has no token's scope. */
  record Abort(LoadName name, AbortRecord record) {}

  private record PendingFence(
      List<LoadName> names, CompletableFuture<Map<LoadName, LoadLookup>> result) {}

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
    String prefix =
        "load id %s was already refused with these parameters and this input, so another try needs a new load id. The reason was: "
            .formatted(loadId);
    // A writer records the refusal of a repeat again, which has the prefix already.
    String message = refusal.getMessage();
    return new AbortRecord(
        loadId,
        request,
        refusal.getCode(),
        message.startsWith(prefix) ? message : prefix + message);
  }

  /**
   * Returns a record that ends an attempt on {@code pointer}.
   *
   * @param content as in {@link LoadOptions#describeRequest}
   * @param update the load's update, or null. Releases up to 0.6.0 described it by its checksums.
   */
  Optional<AbortRecord> findAbort(
      Pointer pointer,
      LoadName name,
      LoadOptions options,
      Supplier<String> content,
      @Nullable IdUpdate update) {
    if (!pointer.settings().aborts().mayContainLoad(name.loadId())) {
      return Optional.empty();
    }
    String described = options.describeRequest(content.get());
    // Each maps the request in a key to the one that the attempt would record.
    Map<String, String> unscoped = new LinkedHashMap<>();
    unscoped.put("", "");
    unscoped.put(
        update == null ? described : options.describeRequest(update.formatChecksumSummary()),
        described);
    unscoped.put(options.requestKey(), options.requestKey());
    unscoped.put(MARKER_REQUEST, MARKER_REQUEST);
    Optional<AbortRecord> found = readFirstRecord(name, unscoped);
    if (found.filter(record -> record.request().equals(MARKER_REQUEST)).isEmpty()) {
      return found;
    }
    Map<String, String> scoped = new LinkedHashMap<>();
    for (String request : List.of("", described, options.requestKey())) {
      name.listBindingScopes().forEach(scope -> scoped.put(scope + request, request));
    }
    return readFirstRecord(name, scoped);
  }

  /** Returns the record of the first key of {@code requests} that has one, with its value. */
  private Optional<AbortRecord> readFirstRecord(LoadName name, Map<String, String> requests) {
    Map<String, AbortRecord> found = new ConcurrentHashMap<>();
    publisher.environment.forEachInParallel(
        requests.entrySet(),
        requests.size(),
        request ->
            readRecord(name.loadId(), request.getKey())
                .ifPresent(
                    record -> found.put(request.getKey(), record.withRequest(request.getValue()))));
    return requests.keySet().stream().filter(found::containsKey).findFirst().map(found::get);
  }

  /**
   * Aborts the loads, and returns their look-ups. An abort is final unless its look-up has a
   * committed version.
   */
  Map<LoadName, LoadLookup> abortLoads(Collection<Abort> aborts) {
    List<AbortRecord> records = new ArrayList<>();
    for (Abort abort : aborts) {
      for (String scope : abort.name.listWrittenScopes()) {
        records.add(abort.record.withRequest(scope + abort.record.request()));
      }
      if (!records.getLast().request().isEmpty()) {
        records.add(abort.record.withRequest(MARKER_REQUEST));
      }
    }
    publisher.environment.forEachInParallel(records, PARALLELISM, this::writeRecord);
    var fence =
        new PendingFence(aborts.stream().map(Abort::name).toList(), new CompletableFuture<>());
    pendingFences.add(fence);
    while (!fence.result.isDone()) {
      fenceWrite.runOrJoin(this::writePendingFences);
    }
    StorageEnvironment.joinFuture(fence.result);
    return fence.result.join();
  }

  LoadLookup abortLoad(LoadName name, AbortRecord record) {
    return requireNonNull(abortLoads(List.of(new Abort(name, record))).get(name));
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
    List<LoadName> names =
        fences.stream().flatMap(fence -> fence.names.stream()).distinct().toList();
    try {
      Map<LoadName, LoadLookup> lookups =
          Backoff.retryConditionalWrite(publisher.environment, () -> swapPointer(names));
      fences.forEach(fence -> fence.result.complete(lookups));
    } catch (RuntimeException | Error failure) {
      fences.forEach(fence -> fence.result.completeExceptionally(failure));
    }
  }

  private Map<LoadName, LoadLookup> swapPointer(List<LoadName> names) {
    VerifiedPointer observed = publisher.readPointer();
    Pointer pointer = observed.getPointer();
    Map<LoadName, LoadLookup> lookups = new ConcurrentHashMap<>();
    publisher.environment.forEachInParallel(
        names, PARALLELISM, name -> lookups.put(name, publisher.lookUpLoad(pointer, name)));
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
