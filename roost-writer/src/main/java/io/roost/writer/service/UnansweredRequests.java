package io.roost.writer.service;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.GeneratedLoadIds;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.service.RequestMarkers.Deletion;
import io.roost.writer.service.RequestMarkers.Marker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives a balancer's copy of a request without {@code load_id} the load id and start version of the
 * original. Blocking and thread-safe.
 *
 * <p>Invariant: from before such a load can commit until its caller has received a final response,
 * a marker of its own under the request's digest holds its load id. An identical request that finds
 * no marker is therefore a new load. One that finds a marker may be either, and succeeds only where
 * both have the same effect.
 */
final class UnansweredRequests {
  /**
   * A request without {@code load_id}.
   *
   * @param digest covers the method, the URI and the body
   * @param hasSameSources tests whether a version was computed from the operands that it reads
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  record Request(
      String segment, byte[] digest, Predicate<VersionRecord> hasSameSources, Caller caller) {}

  /**
   * The load id with which a request runs.
   *
   * @param otherMarkers the markers of the identical requests that have it too
   */
  private record Selection(String loadId, List<Marker> otherMarkers) {}

  private final RequestMarkers markers;
  private final AdditionMarkers additions;
  private final Publisher publisher;

  UnansweredRequests(ObjectStore store, Publisher publisher) {
    this.markers = new RequestMarkers(store);
    this.additions = new AdditionMarkers(markers, new RemovalScanner(store), publisher);
    this.publisher = publisher;
  }

  AdditionMarkers.Addition createAddition(String segment, Caller caller) {
    return additions.new Addition(segment, caller);
  }

  /** Runs {@code load} with the {@code started} options and the load id of {@code request}. */
  VersionRecord publishOnce(
      Request request, LoadOptions started, Function<LoadOptions, VersionRecord> load) {
    String key = RequestMarkers.getKey(request.digest());
    String ownId = MarkerIds.createId(started);
    RequestMarkers.Claim claim = markers.new Claim(key);
    var isFinal = new AtomicBoolean();
    try {
      Selection selection = selectLoadId(key, ownId, claim);
      String loadId = selection.loadId();
      // After secondary markers alone, this runs only before a commit or an acknowledgement.
      // Otherwise overlapping requests could pass a failed load id on without end.
      Runnable writeMarker = loadId.equals(ownId) ? () -> {} : () -> claim.writeSecondary(loadId);
      Runnable release =
          () -> {
            isFinal.set(true);
            selection.otherMarkers().forEach(markers::deleteAfterCopyTimeout);
            var _ =
                request
                    .caller()
                    .watchDelivery()
                    .thenApply(isDelivered ->
                        Deletion.afterResponse(isDelivered, request.caller().isUnreachable()))
                    .thenAccept(claim::release);
          };
      // The caller is checked only in an attempt, which shows that the load id had not won by then.
      var hasAttempted = new AtomicBoolean();
      LoadOrigin origin = requireNonNull(started.origin());
      LoadOptions options =
          started
              .withLoadId(loadId)
              .withOrigin(
                  origin.withCallerCheck(() -> {
                    hasAttempted.set(true);
                    writeMarker.run();
                    origin.callerCheck().run();
                  }));
      // The marker's request may have been sent after this one.
      OptionalLong startVersion = GeneratedLoadIds.findStartVersion(loadId);
      boolean startsEarlier =
          GeneratedLoadIds.findStartVersion(ownId).orElse(0) < startVersion.orElse(0);
      if (startVersion.isPresent() && !startsEarlier) {
        options = options.withStartVersion(startVersion.getAsLong());
      }
      VersionRecord record;
      try {
        record = load.apply(options);
      } catch (RoostException failure) {
        if (startsEarlier && failure.getCode() == ErrorCode.CONFLICT) {
          throw new RoostException(
              ErrorCode.OUTCOME_UNKNOWN,
              "This request changed nothing, but an identical one may still commit: "
                  + failure.getMessage(),
              failure);
        }
        if (isFinal(failure)) {
          release.run();
        }
        throw failure;
      }
      if (request.hasSameSources().test(record) && (hasAttempted.get() || isCurrent(record))) {
        writeMarker.run();
        release.run();
        return record;
      }
      if (loadId.equals(ownId)) {
        claim.release(Deletion.AFTER_COPY_TIMEOUT);
      }
      release.run();
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "An identical request published %s@%d, and its response was not received. This request changed nothing, because it may be a copy of that one. If it is a new load, send it with a new load_id"
              .formatted(record.segment(), record.version()));
    } finally {
      if (!isFinal.get()) {
        claim.release(Deletion.AT_EXPIRY);
      }
    }
  }

  /** Waits until the markers of answered requests are gone, for at most {@code timeout}. */
  void awaitDeletions(Duration timeout) {
    markers.awaitDeletions(timeout);
  }

  void deleteExpiredMarkers() {
    markers.deleteExpiredMarkers();
  }

  /** Selects {@code ownId}, or the load id of an identical request that remains unanswered. */
  private Selection selectLoadId(String key, String ownId, RequestMarkers.Claim claim) {
    List<Marker> otherMarkers = new ArrayList<>(markers.listSecondaries(key));
    otherMarkers.sort(Comparator.comparingLong(Marker::getStartVersion));
    int pollCount = 0;
    for (; !otherMarkers.isEmpty() && pollCount < RequestMarkers.MAX_POLL_COUNT; pollCount++) {
      TimeSource.SYSTEM.sleep(RequestMarkers.POLL_INTERVAL);
      // One remaining marker decides, so the others are read only after it has gone.
      while (!otherMarkers.isEmpty() && !markers.isActive(otherMarkers.getFirst())) {
        otherMarkers.removeFirst();
      }
    }
    if (!otherMarkers.isEmpty()) {
      String loadId = otherMarkers.getFirst().loadId();
      var primary = new Marker(key, loadId);
      if (markers.isActive(primary)) {
        otherMarkers.add(primary);
        claim.writeSecondary(loadId);
      }
      return new Selection(loadId, otherMarkers);
    }
    Marker primary = claim.claimPrimary(ownId);
    while (!primary.loadId().equals(ownId)) {
      TimeSource.SYSTEM.sleep(RequestMarkers.POLL_INTERVAL);
      pollCount++;
      if (!markers.isActive(primary)) {
        primary = claim.claimPrimary(ownId);
      } else if (pollCount >= RequestMarkers.MAX_POLL_COUNT) {
        claim.writeSecondary(primary.loadId());
        return new Selection(primary.loadId(), List.of(primary));
      }
    }
    return new Selection(ownId, List.of());
  }

  /** A failed read must not report a committed load as a definite failure. */
  private boolean isCurrent(VersionRecord record) {
    try {
      return record.version() == publisher.readVersion(record.segment());
    } catch (RoostException _) {
      return false;
    }
  }

  /** Any other status invites a retry, for which the marker stays. */
  static boolean isFinal(RoostException failure) {
    return failure.getCode().getHttpStatus() < 500 && failure.getCode() != ErrorCode.OVERLOADED;
  }
}
