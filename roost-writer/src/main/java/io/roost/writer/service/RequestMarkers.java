package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.publish.GeneratedLoadIds;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the markers of {@link UnansweredRequests}. Blocking and thread-safe.
 *
 * <p>One request holds the primary marker of a digest. Identical requests beside it write secondary
 * markers under unique keys, so a response deletes only the markers of its own request.
 *
 * <p>Writes are hedged, because later loads of the segment are queued behind their caller.
 */
final class RequestMarkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestMarkers.class);
  private static final String PREFIX = "requests/";
  private static final String SECONDARY_INFIX = ".secondary/";
  private static final String TOMBSTONE_SUFFIX = ".answered";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "[0-9a-f]{64}(?:\\.secondary/.+|_.+\\.answered)?");

  /** A caller's next request can overtake the deletion of the marker, so it waits for that. */
  static final int MAX_POLL_COUNT = 10;

  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final int MAX_DAMAGED_READ_COUNT = 8;

  /** How long a marker waits for copies after a response that may not have arrived. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);

  /** A marker whose writer has died expires after this time, which outlasts any load. */
  private static final Duration MARKER_LIFETIME = Duration.ofMinutes(15);

  record Marker(String key, String loadId) {
    long getStartVersion() {
      return GeneratedLoadIds.findStartVersion(loadId).orElse(0);
    }

    /** That key voids this marker, which a PUT with an unknown outcome may create again. */
    private String getTombstoneKey() {
      return key.replace(SECONDARY_INFIX, "_") + "_" + loadId + TOMBSTONE_SUFFIX;
    }
  }

  private record PendingDeletion(CompletableFuture<?> completion) {}

  /** When the markers of a finished request are deleted. */
  enum Deletion {
    IMMEDIATE,
    AFTER_COPY_TIMEOUT,
    AT_EXPIRY;

    /** An unreachable caller resends only after its own timeout, as after a crash. */
    static Deletion afterResponse(boolean isDelivered, boolean isUnreachable) {
      return isDelivered ? IMMEDIATE : isUnreachable ? AT_EXPIRY : AFTER_COPY_TIMEOUT;
    }
  }

  private final Set<PendingDeletion> pendingDeletions = ConcurrentHashMap.newKeySet();
  private final Set<Marker> delayedDeletions = ConcurrentHashMap.newKeySet();
  private final RequestHedger writeHedger = new RequestHedger();
  private final ObjectStore store;
  private final StoreRetrier retrier = StorageEnvironment.SYSTEM.createRetrier();
  private final Executor executor = StorageEnvironment.SYSTEM.executor();

  RequestMarkers(ObjectStore store) {
    this.store = store;
  }

  /** Returns the key of the primary marker. */
  static String getKey(byte[] digest) {
    return PREFIX + HexFormat.of().formatHex(digest);
  }

  /** The markers that one owner writes for a digest. The owner must call {@link #release}. */
  final class Claim {
    private final String key;
    private final UUID nonce = UUID.randomUUID();
    private final Set<Marker> ownMarkers = ConcurrentHashMap.newKeySet();
    private final Set<Marker> unresolvedMarkers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Deletion> deletion = new CompletableFuture<>();

    Claim(String key) {
      this.key = key;
    }

    /** Returns the primary marker, which has {@code loadId} unless another request holds it. */
    Marker claimPrimary(String loadId) {
      return writeHedged(loadId, isCancelled -> putPrimary(loadId, isCancelled));
    }

    void writeSecondary(String loadId) {
      var marker = new Marker(key + SECONDARY_INFIX + nonce + "_" + loadId, loadId);
      if (!ownMarkers.contains(marker)) {
        var _ =
            writeHedged(
                loadId,
                isCancelled -> {
                  var _ = tryPutMarker(marker, WriteCondition.NONE, isCancelled);
                  return marker;
                });
      }
    }

    /** Only the first call has an effect. It does not block. */
    void release(Deletion value) {
      deletion.complete(value);
    }

    private Marker writeHedged(String loadId, Function<BooleanSupplier, Marker> write) {
      var isFinished = new AtomicBoolean();
      try {
        return writeHedger.callHedged(
            () -> {
              Marker marker = write.apply(isFinished::get);
              // The PUT of a run that ends after the release may have followed the marker's
              // deletion.
              if (marker.loadId().equals(loadId) && (ownMarkers.add(marker) || deletion.isDone())) {
                scheduleDeletion(marker, deletion, RequestMarkers.this::deleteMarker);
              }
              return marker;
            },
            () -> false);
      } finally {
        isFinished.set(true);
      }
    }

    private Marker putPrimary(String loadId, BooleanSupplier isCancelled) {
      var ownMarker = new Marker(key, loadId);
      WriteCondition condition = WriteCondition.IF_ABSENT;
      for (int count = 0; !tryPutMarker(ownMarker, condition, isCancelled); count++) {
        StoredObject stored = readMarker(key).orElse(null);
        if (stored != null) {
          var marker = new Marker(key, getLoadId(stored));
          if (marker.equals(ownMarker) || !(isExpired(stored) || hasTombstone(marker))) {
            return marker;
          }
          // A DELETE of the replaced marker may be in flight, and would remove the new one.
          writeSecondary(loadId);
        }
        condition =
            stored == null ? WriteCondition.IF_ABSENT : WriteCondition.ifMatch(stored.etag());
        if (count > 0) {
          TimeSource.SYSTEM.sleep(POLL_INTERVAL);
        }
      }
      return ownMarker;
    }

    /** A cancelled call is not retried, since it could write the marker after its deletion. */
    private boolean tryPutMarker(
        Marker marker, WriteCondition condition, BooleanSupplier isCancelled) {
      try {
        retrier.run(() -> {
          if (!isCancelled.getAsBoolean()) {
            putMarker(marker, condition);
          }
        });
        return true;
      } catch (StoreException failure) {
        if (failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
          throw failure;
        }
        return false;
      }
    }

    private void putMarker(Marker marker, WriteCondition condition) {
      try {
        store.put(marker.key(), marker.loadId().getBytes(UTF_8), condition);
      } catch (StoreException failure) {
        if (failure.getKind() == StoreException.Kind.UNAVAILABLE && unresolvedMarkers.add(marker)) {
          scheduleDeletion(marker, deletion, RequestMarkers.this::writeTombstone);
        }
        throw failure;
      }
    }
  }

  /** Returns the unexpired secondary markers of the primary {@code key}. */
  List<Marker> listSecondaries(String key) {
    return readIntact(
        key + SECONDARY_INFIX,
        () -> {
          List<ObjectSummary> objects = new ArrayList<>();
          store.forEachObject(key + SECONDARY_INFIX, retrier, objects::add);
          Instant expiryTime = objects.isEmpty() ? Instant.MIN : readExpiryTime();
          return objects.stream()
              .filter(object -> !object.lastModified().isBefore(expiryTime))
              .map(ObjectSummary::key)
              .map(name -> new Marker(name, name.substring(name.lastIndexOf('_') + 1)))
              .toList();
        },
        markers -> markers.stream().map(Marker::loadId).allMatch(MarkerIds::isIntact));
  }

  /** Returns whether {@code marker} still stands for an unanswered request. */
  boolean isActive(Marker marker) {
    return isStored(marker) && !hasTombstone(marker);
  }

  private boolean hasTombstone(Marker marker) {
    return retrier.call(() -> store.get(marker.getTombstoneKey())).isPresent();
  }

  private boolean isStored(Marker marker) {
    return readMarker(marker.key())
        .map(RequestMarkers::getLoadId)
        .filter(marker.loadId()::equals)
        .isPresent();
  }

  /**
   * Deletes another request's marker after the copy timeout. An identical request calls this with
   * its final response, because that may have been the retry for which the marker stayed.
   */
  void deleteAfterCopyTimeout(Marker marker) {
    if (delayedDeletions.add(marker)) {
      CompletableFuture.delayedExecutor(COPY_TIMEOUT.toSeconds(), TimeUnit.SECONDS, executor)
          .execute(() -> {
            deleteMarker(marker);
            delayedDeletions.remove(marker);
          });
    }
  }

  /** Waits until the markers of answered requests are gone, for at most {@code timeout}. */
  void awaitDeletions(Duration timeout) {
    CompletableFuture.allOf(
            pendingDeletions.stream()
                .map(PendingDeletion::completion)
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  void deleteExpiredMarkers() {
    Instant expiryTime = readExpiryTime();
    store.forEachObject(
        PREFIX,
        retrier,
        marker -> {
          if (KEY.matcher(marker.key()).matches() && marker.lastModified().isBefore(expiryTime)) {
            retrier.run(() -> store.delete(marker.key()));
          }
        });
  }

  private Instant readExpiryTime() {
    return retrier.call(store::getStoreTime).minus(MARKER_LIFETIME);
  }

  private void scheduleDeletion(
      Marker marker, CompletableFuture<Deletion> deletion, Consumer<Marker> deleteNow) {
    CompletableFuture<?> completion =
        deletion.thenAcceptAsync(
            value -> {
              switch (value) {
                case IMMEDIATE -> deleteNow.accept(marker);
                case AFTER_COPY_TIMEOUT -> deleteAfterCopyTimeout(marker);
                case AT_EXPIRY -> {}
              }
            },
            executor);
    var pending = new PendingDeletion(completion);
    pendingDeletions.add(pending);
    var _ = completion.whenComplete((_, _) -> pendingDeletions.remove(pending));
  }

  /** Returns a marker that is intact or has expired. */
  private Optional<StoredObject> readMarker(String key) {
    return readIntact(
        key,
        () -> retrier.call(() -> store.get(key)),
        stored ->
            stored.isEmpty()
                || MarkerIds.isIntact(getLoadId(stored.get()))
                || isExpired(stored.get()));
  }

  /** A damaged marker still shows an unanswered request, so it must not count as absent. */
  private static <T> T readIntact(String key, Supplier<T> read, Predicate<T> isIntact) {
    for (int count = 0; count < MAX_DAMAGED_READ_COUNT; count++) {
      T result = read.get();
      if (isIntact.test(result)) {
        return result;
      }
    }
    throw new RoostException(
        ErrorCode.STORE_UNAVAILABLE,
        "%d reads of %s, the marker of an identical request, were damaged. If this is a new load, send it with a new load_id"
            .formatted(MAX_DAMAGED_READ_COUNT, key));
  }

  private static String getLoadId(StoredObject stored) {
    return new String(stored.content(), UTF_8);
  }

  private boolean isExpired(StoredObject stored) {
    return stored.lastModified().isBefore(readExpiryTime());
  }

  private void writeTombstone(Marker marker) {
    try {
      retrier.run(() -> store.put(marker.getTombstoneKey(), new byte[1], WriteCondition.NONE));
    } catch (RuntimeException failure) {
      LOGGER.warn("Cannot write {}: {}", marker.getTombstoneKey(), failure.getMessage());
    }
  }

  /**
   * A failed DELETE may still run. A retry would free the primary key for a marker that it then
   * removes, whereas the successor of a voided marker writes a secondary one too.
   */
  private void deleteMarker(Marker marker) {
    try {
      if (!isStored(marker)) {
        return;
      }
      if (marker.key().contains(SECONDARY_INFIX)) {
        retrier.run(() -> store.delete(marker.key()));
      } else {
        store.delete(marker.key());
      }
    } catch (RuntimeException failure) {
      LOGGER.warn("Cannot delete {}: {}", marker.key(), failure.getMessage());
      writeTombstone(marker);
    }
  }
}
