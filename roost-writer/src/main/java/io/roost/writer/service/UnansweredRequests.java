package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.GeneratedLoadIds;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a balancer's copy of a request without {@code load_id} the load id and start version of the
 * original. Blocking and thread-safe.
 *
 * <p>Invariant: from before such a load can commit until its caller has received a final response,
 * a marker under the request's digest holds its load id. An identical request that finds no marker
 * is therefore a new load. One that finds a marker may be either, and succeeds only where both have
 * the same effect.
 */
final class UnansweredRequests {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnansweredRequests.class);
  private static final String PREFIX = "requests/";
  private static final Pattern KEY = Pattern.compile(PREFIX + "[0-9a-f]{64}");
  private static final Pattern LOAD_ID = Pattern.compile("[0-9a-z.-]{36,64}");

  /** A caller's next request can overtake the deletion of the marker, so it waits for that. */
  private static final int MAX_POLL_COUNT = 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  /** How long a marker waits for copies after a response that may not have arrived. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);

  /** A marker whose writer has died expires after this time, which outlasts any load. */
  private static final Duration MARKER_LIFETIME = Duration.ofMinutes(15);

  /**
   * A request without {@code load_id}.
   *
   * @param digest covers the method, the URI and the body
   * @param hasSameSources tests whether a version was computed from the operands that it reads
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  record Request(
      String segment, byte[] digest, Predicate<VersionRecord> hasSameSources, Caller caller) {}

  private final Queue<CompletableFuture<?>> pendingDeletions = new ConcurrentLinkedQueue<>();

  /** By marker content, the callers of this writer's running additions. */
  private final Map<String, Caller> additionCallers = new ConcurrentHashMap<>();

  private final ObjectStore store;
  private final Publisher publisher;
  private final StoreRetrier retrier = StorageEnvironment.SYSTEM.createRetrier();

  UnansweredRequests(ObjectStore store, Publisher publisher) {
    this.store = store;
    this.publisher = publisher;
  }

  /** Runs {@code load} with the {@code started} options and the load id of {@code request}. */
  VersionRecord publishOnce(
      Request request, LoadOptions started, Function<LoadOptions, VersionRecord> load) {
    String key = getKey(request.digest());
    String ownId = GeneratedLoadIds.formatId(UUID.randomUUID().toString(), started);
    String loadId = claimMarker(key, ownId, true, () -> false);
    // The caller is checked only in an attempt, which shows that the load id had not won by then.
    var hasAttempted = new AtomicBoolean();
    LoadOrigin origin = requireNonNull(started.origin());
    LoadOptions options =
        started
            .withLoadId(loadId)
            .withOrigin(
                origin.withCallerCheck(() -> {
                  hasAttempted.set(true);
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
        scheduleDeletion(key, loadId, request.caller().watchDelivery());
      }
      throw failure;
    }
    if (request.hasSameSources().test(record) && (hasAttempted.get() || isCurrent(record))) {
      scheduleDeletion(key, loadId, request.caller().watchDelivery());
      return record;
    }
    scheduleDeletion(key, loadId, CompletableFuture.completedFuture(false));
    throw new RoostException(
        ErrorCode.OUTCOME_UNKNOWN,
        "An identical request published %s@%d, and its response was not received. This request changed nothing, because it may be a copy of that one. If it is a new load, send it with a new load_id"
            .formatted(record.segment(), record.version()));
  }

  /**
   * The marker of one addition that names no base. Not thread-safe.
   *
   * <p>A copy is published again, unless it would add a removed id back. It may be a new request,
   * and sharing the original's version would expose it to a removal that was sent between them.
   */
  final class AdditionMarker {
    private final String segment;
    private final Caller caller;
    private final CompletableFuture<CompletableFuture<Boolean>> releasedDelivery =
        new CompletableFuture<>();
    private String key = "";
    private String ownId = "";
    private String markerId = "";
    private @Nullable IdSet copiedIds;

    /** No version between the first request and this one removed any of {@code copiedIds}. */
    private long checkedVersion;

    AdditionMarker(String segment, Caller caller) {
      this.segment = segment;
      this.caller = caller;
    }

    /** Runs {@code load}, which calls {@link #claimRequest} when it has read its input. */
    <T> T runLoad(Supplier<T> load) {
      try {
        T result = load.get();
        releaseMarker();
        return result;
      } catch (RoostException failure) {
        if (isFinal(failure)) {
          releaseMarker();
        }
        throw failure;
      } finally {
        additionCallers.remove(ownId);
      }
    }

    void claimRequest(byte[] digest, IdSet ids) {
      key = getKey(digest);
      ownId =
          GeneratedLoadIds.formatId(
              UUID.randomUUID().toString(),
              LoadOptions.DEFAULT.withStartVersion(publisher.getObservedVersion(segment)));
      additionCallers.put(ownId, caller);
      // Later loads are queued behind this one, so it waits only before a refusal.
      if (!tryClaim(ids, false) && !tryClaim(ids, true)) {
        throw refuseCopy();
      }
    }

    /** Adds a check of the versions that commit while a possible copy is queued. */
    LoadOptions addCheck(LoadOptions options) {
      return options.withOrigin(
          requireNonNull(options.origin()).withAdditionCheck((base, _) -> checkAttempt(base)));
    }

    private void checkAttempt(Pointer base) {
      if (copiedIds != null && publisher.mayHaveRemoved(base, checkedVersion, copiedIds)) {
        throw refuseCopy();
      }
      checkedVersion = base.getVersion();
    }

    private boolean tryClaim(IdSet ids, boolean awaitsDeletion) {
      var isClaimed = new AtomicBoolean();
      // A wait for a lost response would hold up the loads that are queued behind this one.
      markerId =
          StorageEnvironment.SYSTEM.callHedged(
              HEDGE_DELAY,
              () -> {
                String loadId = claimMarker(key, ownId, awaitsDeletion, isClaimed::get);
                if (isClaimed.get()) {
                  // This run's PUT may have arrived after the marker's deletion.
                  var _ =
                      releasedDelivery.thenAccept(
                          delivery -> scheduleDeletion(key, ownId, delivery));
                }
                return loadId;
              });
      isClaimed.set(true);
      copiedIds = null;
      if (markerId.equals(ownId)) {
        return true;
      }
      // A proxy closes its first connection before it sends a copy.
      Caller firstCaller = additionCallers.get(markerId);
      if (firstCaller == null || !firstCaller.isConnected()) {
        copiedIds = IdUpdate.encodeIds(ids);
      }
      Pointer pointer = publisher.readPointer(segment);
      checkedVersion = pointer.getVersion();
      return !publisher.mayHaveRemoved(
          pointer, GeneratedLoadIds.findStartVersion(markerId).orElse(0), ids);
    }

    private RoostException refuseCopy() {
      scheduleDeletion(key, markerId, CompletableFuture.completedFuture(false));
      return new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The response to an identical addition to %s was not received, and its ids may have been removed since. This request changed nothing, because it may be a copy of that one. If it is a new load, send it with a new load_id"
              .formatted(segment));
    }

    private void releaseMarker() {
      if (!markerId.isEmpty()) {
        releasedDelivery.complete(caller.watchDelivery());
        scheduleDeletion(key, markerId, releasedDelivery.join());
      }
    }
  }

  /** Waits until the markers of answered requests are gone, for at most {@code timeout}. */
  void awaitDeletions(Duration timeout) {
    CompletableFuture.allOf(pendingDeletions.toArray(CompletableFuture<?>[]::new))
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

  /** Returns {@code ownId}, or the load id of an identical request that remains unanswered. */
  private String claimMarker(
      String key, String ownId, boolean awaitsDeletion, BooleanSupplier isCancelled) {
    WriteCondition condition = WriteCondition.IF_ABSENT;
    String previousId = "";
    int pollCount = 0;
    while (!tryPutMarker(key, ownId, condition, isCancelled)) {
      StoredObject marker = retrier.call(() -> store.get(key)).orElse(null);
      condition = WriteCondition.IF_ABSENT;
      if (marker != null) {
        String loadId = new String(marker.content(), UTF_8);
        if (!LOAD_ID.matcher(loadId).matches()
            || (pollCount == 0 && marker.lastModified().isBefore(readExpiryTime()))) {
          condition = WriteCondition.ifMatch(marker.etag());
        } else if (loadId.equals(ownId)
            || !awaitsDeletion
            || (++pollCount > MAX_POLL_COUNT && loadId.equals(previousId))) {
          return loadId;
        }
        previousId = loadId;
      }
      TimeSource.SYSTEM.sleep(POLL_INTERVAL);
    }
    return ownId;
  }

  /** A cancelled call is not retried, since it could write the marker after its deletion. */
  private boolean tryPutMarker(
      String key, String loadId, WriteCondition condition, BooleanSupplier isCancelled) {
    try {
      retrier.run(() -> {
        if (!isCancelled.getAsBoolean()) {
          store.put(key, loadId.getBytes(UTF_8), condition);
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

  /** A failed read must not report a committed load as a definite failure. */
  private boolean isCurrent(VersionRecord record) {
    try {
      return record.version() == publisher.readVersion(record.segment());
    } catch (RoostException _) {
      return false;
    }
  }

  private static String getKey(byte[] digest) {
    return PREFIX + HexFormat.of().formatHex(digest);
  }

  /** Any other status invites a retry, for which the marker stays. */
  private static boolean isFinal(RoostException failure) {
    return failure.getCode().getHttpStatus() < 500 && failure.getCode() != ErrorCode.OVERLOADED;
  }

  private Instant readExpiryTime() {
    return retrier.call(store::getStoreTime).minus(MARKER_LIFETIME);
  }

  private void scheduleDeletion(String key, String loadId, CompletableFuture<Boolean> delivery) {
    Executor executor = StorageEnvironment.SYSTEM.executor();
    CompletableFuture<?> deletion =
        delivery.thenAcceptAsync(
            isDelivered -> {
              if (isDelivered) {
                deleteMarker(key, loadId);
              } else {
                CompletableFuture.delayedExecutor(
                        COPY_TIMEOUT.toSeconds(), TimeUnit.SECONDS, executor)
                    .execute(() -> deleteMarker(key, loadId));
              }
            },
            executor);
    pendingDeletions.add(deletion);
    pendingDeletions.removeIf(CompletableFuture::isDone);
  }

  private void deleteMarker(String key, String loadId) {
    try {
      retrier.run(() -> {
        if (store
            .get(key)
            .filter(marker -> loadId.equals(new String(marker.content(), UTF_8)))
            .isPresent()) {
          store.delete(key);
        }
      });
    } catch (RuntimeException failure) {
      LOGGER.warn("Cannot delete {}: {}", key, failure.getMessage());
    }
  }
}
