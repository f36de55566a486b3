package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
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
  private static final Pattern LOAD_ID = Pattern.compile("[0-9a-z.-]{36,64}");
  private static final Pattern KEY =
      Pattern.compile(
          "%s[0-9a-f]{64}(?:%s[0-9a-f-]{36}_(%s))?"
              .formatted(PREFIX, Pattern.quote(SECONDARY_INFIX), LOAD_ID));

  /** A caller's next request can overtake the deletion of the marker, so it waits for that. */
  static final int MAX_POLL_COUNT = 10;

  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** How long a marker waits for copies after a response that may not have arrived. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);

  /** A marker whose writer has died expires after this time, which outlasts any load. */
  private static final Duration MARKER_LIFETIME = Duration.ofMinutes(15);

  record Marker(String key, String loadId) {
    long getStartVersion() {
      return GeneratedLoadIds.findStartVersion(loadId).orElse(0);
    }
  }

  private record PendingDeletion(CompletableFuture<?> completion) {}

  /** When the markers of a finished request are deleted. */
  enum Deletion {
    IMMEDIATE,
    AFTER_COPY_TIMEOUT,
    AT_EXPIRY;

    static Deletion afterResponse(boolean isDelivered) {
      return isDelivered ? IMMEDIATE : AFTER_COPY_TIMEOUT;
    }
  }

  private final Set<PendingDeletion> pendingDeletions = ConcurrentHashMap.newKeySet();
  private final Set<Marker> delayedDeletions = ConcurrentHashMap.newKeySet();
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
    private final CompletableFuture<Deletion> deletion = new CompletableFuture<>();

    Claim(String key) {
      this.key = key;
    }

    /** Returns the primary marker, which has {@code loadId} unless another request holds it. */
    Marker claimPrimary(String loadId) {
      return writeHedged(loadId, isCancelled -> putPrimary(key, loadId, isCancelled));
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
        return StorageEnvironment.SYSTEM.callHedged(
            HedgedReadStore.HEDGE_DELAY,
            () -> {
              Marker marker = write.apply(isFinished::get);
              // The PUT of a run that ends after the release may have followed the marker's
              // deletion.
              if (marker.loadId().equals(loadId) && (ownMarkers.add(marker) || deletion.isDone())) {
                scheduleDeletion(marker, deletion);
              }
              return marker;
            });
      } finally {
        isFinished.set(true);
      }
    }
  }

  /** Returns the unexpired secondary markers of the primary {@code key}. */
  List<Marker> listSecondaries(String key) {
    List<ObjectSummary> objects = new ArrayList<>();
    store.forEachObject(key + SECONDARY_INFIX, retrier, objects::add);
    Instant expiryTime = objects.isEmpty() ? Instant.MIN : readExpiryTime();
    List<Marker> markers = new ArrayList<>();
    for (ObjectSummary object : objects) {
      Matcher matcher = KEY.matcher(object.key());
      if (matcher.matches() && !object.lastModified().isBefore(expiryTime)) {
        markers.add(new Marker(object.key(), matcher.group(1)));
      }
    }
    return markers;
  }

  boolean isStored(Marker marker) {
    return retrier.call(() -> hasContent(marker));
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

  private Marker putPrimary(String key, String loadId, BooleanSupplier isCancelled) {
    var ownMarker = new Marker(key, loadId);
    WriteCondition condition = WriteCondition.IF_ABSENT;
    for (int count = 0; !tryPutMarker(ownMarker, condition, isCancelled); count++) {
      StoredObject stored = retrier.call(() -> store.get(key)).orElse(null);
      condition = WriteCondition.IF_ABSENT;
      if (stored != null) {
        String storedId = new String(stored.content(), UTF_8);
        if (LOAD_ID.matcher(storedId).matches()
            && !stored.lastModified().isBefore(readExpiryTime())) {
          return new Marker(key, storedId);
        }
        condition = WriteCondition.ifMatch(stored.etag());
      }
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
          store.put(marker.key(), marker.loadId().getBytes(UTF_8), condition);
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

  private Instant readExpiryTime() {
    return retrier.call(store::getStoreTime).minus(MARKER_LIFETIME);
  }

  private void scheduleDeletion(Marker marker, CompletableFuture<Deletion> deletion) {
    CompletableFuture<?> completion =
        deletion.thenAcceptAsync(
            value -> {
              switch (value) {
                case IMMEDIATE -> deleteMarker(marker);
                case AFTER_COPY_TIMEOUT -> deleteAfterCopyTimeout(marker);
                case AT_EXPIRY -> {}
              }
            },
            executor);
    var pending = new PendingDeletion(completion);
    pendingDeletions.add(pending);
    var _ = completion.whenComplete((_, _) -> pendingDeletions.remove(pending));
  }

  private boolean hasContent(Marker marker) {
    return store
        .get(marker.key())
        .filter(stored -> marker.loadId().equals(new String(stored.content(), UTF_8)))
        .isPresent();
  }

  private void deleteMarker(Marker marker) {
    try {
      retrier.run(() -> {
        if (hasContent(marker)) {
          store.delete(marker.key());
        }
      });
    } catch (RuntimeException failure) {
      LOGGER.warn("Cannot delete {}: {}", marker.key(), failure.getMessage());
    }
  }
}
