package io.roost.storage;

import static io.roost.protocol.StoreIds.FINGERPRINT_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RewritableKey;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids by which clients recognize one store, as a reader or writer knows them. Thread-safe.
 *
 * <p>{@link #KEY} holds a grow-only set of random nonces, normally one. Every server merges the
 * nonces that it knows into the key, which restores a deleted or corrupt key. A server that starts
 * before that creates a second nonce, and from then on all servers accept both.
 *
 * <p>An id is a nonce and a hash of the store's URL, so a copy under another name has other ids.
 * For a copy under the same name, the set also holds a fingerprint of the modification time of
 * {@link ConditionCheckingStore#PROBE_KEY}, which is written once. Copying changes that time, and a
 * set with only other fingerprints is discarded, unless the time of the origin key is unchanged.
 * The fingerprint has the form of a nonce, and is the id of a server that is denied the key. A
 * running server retires its nonces when it finds a copy of {@link RestoreGuard#ORIGIN_KEY}.
 */
public final class StoreIdentity implements AutoCloseable {
  /** Under the only prefix that readers may write. */
  public static final String KEY = "members/store-id";

  private static final String RETIRED_PREFIX = "members/retired-store-ids/";
  private static final String ORIGIN_PREFIX = "members/origin-store-ids/";
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreIdentity.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final int NONCE_LENGTH = 2 * Long.BYTES;
  private static final int MAX_WRITE_COUNT = 4;

  private final ObjectStore store;
  private final RewritableKey idKey;
  private final Object refreshLock = new Object();
  private final Thread refreshThread =
      Thread.ofPlatform().name("roost-store-id").daemon().unstarted(this::refreshUntilClosed);
  private final CompletableFuture<Void> firstRefresh = new CompletableFuture<>();
  private final Set<String> retiredNonces = ConcurrentHashMap.newKeySet();
  private volatile List<String> ids = List.of();
  private volatile @Nullable String lastFingerprint;
  private volatile RestoreGuard.@Nullable Marker lastOrigin;
  private volatile RestoreGuard.@Nullable Marker originOfIds;
  private volatile Map.@Nullable Entry<RestoreGuard.Marker, List<String>> lastRecordedNonces;

  /** The nonces that an empty store has replaced. A restore of their store may follow. */
  private volatile List<String> noncesOfEmptiedStore = List.of();

  /** The key under {@link #RETIRED_PREFIX} of {@link #lastOrigin}. */
  private volatile @Nullable RewritableKey retiredKey;

  private volatile boolean wasProbeUnreadable;
  private volatile boolean wasRejected;
  private volatile boolean isRestoreRunning;
  private volatile boolean isClosed;

  public StoreIdentity(ObjectStore store) {
    this.store = store;
    idKey = new RewritableKey(store, KEY);
  }

  /**
   * Calls {@link #refreshIds} in the background until {@link #close}. Waits up to {@link
   * #REFRESH_INTERVAL} for the first call to end.
   */
  public void startRefreshing() {
    refreshThread.start();
    firstRefresh.completeOnTimeout(null, REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /**
   * Returns whether the ids are unknown only because of transient failures or a running restore.
   * Meanwhile a server must refuse queries and loads, because an answer without an id leaves its
   * client unbound.
   */
  public boolean isPending() {
    return isRestoreRunning || (ids.isEmpty() && !wasRejected);
  }

  public boolean isRestoreRunning() {
    return isRestoreRunning;
  }

  /** Fails with {@code store_unavailable} while {@code roost restore} has not finished. */
  public void checkRestoreFinished() {
    if (isRestoreRunning) {
      throw RestoreGuard.createRunningRestoreError();
    }
  }

  /** Returns the refusal for a request that arrives while {@link #isPending}. */
  public static RoostException createPendingError() {
    return new RoostException(
        ErrorCode.STORE_UNAVAILABLE,
        "This server has not read " + KEY + ", or `roost restore` has not finished");
  }

  /** Returns the ids, of which new clients get the first. Empty until a refresh has succeeded. */
  public List<String> getIds() {
    return ids;
  }

  /** Returns the id to report to a client that is bound to {@code clientId}, or to none if null. */
  public @Nullable String selectId(@Nullable String clientId) {
    List<String> current = ids;
    if (clientId != null && current.contains(clientId)) {
      return clientId;
    }
    return current.isEmpty() ? null : current.getFirst();
  }

  /**
   * Throws {@code store_unavailable} if the client is bound to another id than {@code selectedId},
   * the result of {@link #selectId}.
   */
  public static void checkClientId(@Nullable String clientId, @Nullable String selectedId) {
    if (clientId != null && !clientId.equals(selectedId)) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "The request is for store %s, but this server %s"
              .formatted(
                  Arguments.quoteValue(clientId),
                  selectedId == null ? "has not read " + KEY : "serves store " + selectedId));
    }
  }

  /** Returns whether an earlier result of {@link #selectId} still names the store. */
  public boolean isCurrentId(@Nullable String id) {
    return id == null || ids.contains(id);
  }

  /** Throws {@code store_unavailable} unless {@link #isCurrentId}. */
  public void checkCurrentId(@Nullable String id) {
    checkClientId(id, selectId(id));
  }

  /**
   * Makes the ids those of the store that answers now. That takes one read through {@code
   * connection} unless the store has changed. Blocks, and fails if the store does.
   */
  public void refreshIfChanged(ObjectStore connection) {
    if (ids.isEmpty()) {
      return; // No client is bound.
    }
    // One unreadable key must not stop all loads. The origin tells stores apart too.
    if (wasProbeUnreadable && hasSameOrigin(connection)) {
      return;
    }
    String fingerprint;
    try {
      fingerprint = readFingerprint(connection);
    } catch (StoreException failure) {
      wasProbeUnreadable = true;
      if (hasSameOrigin(connection)) {
        return;
      }
      throw failure;
    }
    if (Objects.equals(fingerprint, lastFingerprint)) {
      return;
    }
    synchronized (refreshLock) {
      try {
        if (!Objects.equals(fingerprint, lastFingerprint)) {
          refreshIds();
        }
      } catch (StoreException failure) {
        // A server that may not write the key still learns the ids.
        if (!Objects.equals(fingerprint, lastFingerprint)) {
          throw failure;
        }
      }
    }
  }

  /**
   * Reads the key, and creates or restores it if necessary. Blocks, and fails if the store does.
   */
  public void refreshIds() {
    synchronized (refreshLock) {
      refreshUntilStored();
    }
  }

  private boolean hasSameOrigin(ObjectStore connection) {
    return new RestoreGuard(connection, StoreRetrier.NONE)
        .readOrigin()
        .filter(origin -> origin.equals(originOfIds))
        .isPresent();
  }

  private void refreshUntilStored() {
    checkNoRunningRestore();
    for (int attempt = 0; attempt < MAX_WRITE_COUNT; attempt++) {
      if (tryRefresh()) {
        return;
      }
    }
    throw new StoreException(
        StoreException.Kind.CONFLICT,
        MAX_WRITE_COUNT + " conditional writes of " + KEY + " failed");
  }

  @Override
  public void close() {
    isClosed = true;
    refreshThread.interrupt();
  }

  private void checkNoRunningRestore() {
    try {
      if (new RestoreGuard(store, StoreRetrier.NONE).findRunningRestore().isPresent()) {
        isRestoreRunning = true;
        throw RestoreGuard.createRunningRestoreError();
      }
    } catch (StoreException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
    }
  }

  /** Returns false if another server changed the key meanwhile. */
  private boolean tryRefresh() {
    Optional<StoredObject> object;
    try {
      object = readKey();
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        String fingerprint = readFingerprint(store);
        if (ids.isEmpty() || !Objects.equals(fingerprint, lastFingerprint)) {
          setIds(List.of(), fingerprint);
        }
      }
      throw failure;
    }
    // After the key, so that the key cannot hold a newer fingerprint.
    String fingerprint = readFingerprint(store);
    RestoreGuard.Marker origin = retireNoncesOfOriginal();
    List<String> fields = object.map(StoreIdentity::decodeNonces).orElse(List.of());
    if (origin != null) {
      Optional<StoredObject> unreadable = shareRetiredNonces(origin);
      if (unreadable.isPresent()) {
        setIds(selectUnretiredNonces(fields, origin, unreadable.get()), fingerprint);
        return true;
      }
    }
    boolean isConfirmed = fingerprint != null && fields.contains(fingerprint);
    boolean isCopied =
        !isConfirmed
            && (!selectRandomNonces(fields).equals(fields)
                || (fingerprint != null && isRestored()));
    // An unreadable key may be intact, so its replacement must keep the ids.
    boolean isUnreadable = object.isPresent() && object.get().content().length == 0;
    List<String> stored =
        removeRetiredNonces(
            isUnreadable
                ? readNoncesOfOrigin()
                : isCopied
                    ? readNoncesOfOrigin().stream().filter(fields::contains).toList()
                    : selectOwnNonces(fields, fingerprint));
    List<String> known = removeRetiredNonces(getRandomNonces());
    // A store that has had no server yet has no nonces, but another origin.
    boolean hasOtherOrigin = originOfIds != null && !originOfIds.equals(origin);
    if ((isConfirmed || hasOtherOrigin)
        && lastFingerprint != null
        && !lastFingerprint.equals(fingerprint)
        && Collections.disjoint(known, stored)) {
      LOGGER.warn(
          "The endpoint now leads to another store; clients of the previous one are refused");
      noncesOfEmptiedStore = origin == null ? known : List.of();
      known = List.of();
    }
    List<String> merged = mergeNonces(known, stored);
    if (merged.isEmpty()) {
      merged = List.of(HexFormat.of().toHexDigits(StorageEnvironment.SYSTEM.random().nextLong()));
    }
    if (stored.containsAll(merged) && (isConfirmed || fingerprint == null)) {
      setIds(stored, fingerprint);
      recordNoncesOfOrigin(stored);
      return true;
    }
    WriteCondition condition =
        object
            .map(StoredObject::etag)
            .map(WriteCondition::ifMatch)
            .orElse(WriteCondition.IF_ABSENT);
    byte[] content = encodeNonces(appendFingerprint(merged, fingerprint));
    try {
      if (!store.tryPut(KEY, content, condition, StoreRetrier.NONE)) {
        return false;
      }
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        setIds(mergeNonces(stored, known), fingerprint);
      }
      throw failure;
    }
    setIds(merged, fingerprint);
    recordNoncesOfOrigin(merged);
    return true;
  }

  /** Returns the nonces that were in use while the origin key had its time. */
  private List<String> readNoncesOfOrigin() {
    RestoreGuard.Marker origin = lastOrigin;
    if (origin == null) {
      return List.of();
    }
    return store
        .get(getOriginKey(ORIGIN_PREFIX, origin))
        .map(StoreIdentity::decodeNonces)
        .orElse(List.of());
  }

  /** Lets a server that starts after a change of the fingerprint alone keep {@code nonces}. */
  private void recordNoncesOfOrigin(List<String> nonces) {
    RestoreGuard.Marker origin = lastOrigin;
    if (origin == null || Map.entry(origin, nonces).equals(lastRecordedNonces)) {
      return;
    }
    try {
      // A restore that is in progress may have copied the origin key, but not the probe key yet.
      if (isRestored() && !new RestoreGuard(store, StoreRetrier.NONE).isConfirmed(origin)) {
        return;
      }
      store.put(getOriginKey(ORIGIN_PREFIX, origin), encodeNonces(nonces), WriteCondition.NONE);
    } catch (StoreException failure) {
      if (failure.isTransient()) {
        return; // The next refresh repeats it.
      }
    }
    lastRecordedNonces = Map.entry(origin, nonces);
  }

  /**
   * A copy may lack versions that the clients of the original have seen, and reuse their numbers.
   * Returns the origin that it read.
   */
  private RestoreGuard.@Nullable Marker retireNoncesOfOriginal() {
    var guard = new RestoreGuard(store, StoreRetrier.NONE);
    RestoreGuard.Marker origin = guard.readOrigin().orElse(null);
    if (origin == null) {
      return null;
    }
    // A server that started during the restore may have adopted a running server's nonces.
    if (origin.isCopyOf(lastOrigin)
        || (!origin.equals(lastOrigin) && !ids.isEmpty() && guard.hasOtherRecordedTime(origin))) {
      LOGGER.warn("The store was replaced with a copy; clients of the original are refused");
      retiredNonces.clear(); // The endpoint may have returned to the store of those nonces.
      retiredNonces.addAll(getRandomNonces());
      retiredNonces.addAll(noncesOfEmptiedStore);
    }
    noncesOfEmptiedStore = List.of();
    lastOrigin = origin;
    return origin;
  }

  /** Returns the random parts of the ids in {@link #KEY}. */
  public static List<String> readStoredNonces(ObjectStore store, StoreRetrier retrier) {
    return readRandomNonces(store, retrier, KEY);
  }

  /** Makes every server drop {@code nonces}, which it may have kept through a restore. */
  static void retireNonces(
      ObjectStore store, StoreRetrier retrier, RestoreGuard.Marker origin, List<String> nonces) {
    String retiredKey = getOriginKey(RETIRED_PREFIX, origin);
    List<String> retired = mergeNonces(readRandomNonces(store, retrier, retiredKey), nonces);
    if (!retired.isEmpty()) {
      retrier.run(() -> store.put(retiredKey, encodeNonces(retired), WriteCondition.NONE));
    }
  }

  private static List<String> readRandomNonces(
      ObjectStore store, StoreRetrier retrier, String key) {
    return retrier
        .call(() -> store.get(key))
        .map(object -> selectRandomNonces(decodeNonces(object)))
        .orElse(List.of());
  }

  private static String getOriginKey(String prefix, RestoreGuard.Marker origin) {
    return prefix + origin.value() + "-" + origin.writeTime();
  }

  private boolean isRestored() {
    RestoreGuard.Marker origin = lastOrigin;
    return origin != null
        && new RestoreGuard(store, StoreRetrier.NONE).hasOtherRecordedTime(origin);
  }

  /**
   * Merges {@link #retiredNonces} with their key. The next refresh repeats a lost write. Returns
   * the key's object if it is unreadable. It may then be intact, so it is not overwritten.
   */
  private Optional<StoredObject> shareRetiredNonces(RestoreGuard.Marker origin) {
    String key = getOriginKey(RETIRED_PREFIX, origin);
    RewritableKey current = retiredKey;
    if (current == null || !current.getKey().equals(key)) {
      current = new RewritableKey(store, key);
      retiredKey = current;
    }
    try {
      Optional<StoredObject> object = current.readObject();
      if (object.isPresent() && object.get().content().length == 0) {
        Optional<StoredObject> emptyObject = object;
        try {
          // The key may also be readable and empty, which is invalid content like any other.
          object = store.get(key);
        } catch (StoreException _) {
          return emptyObject;
        }
      }
      List<String> stored = object.map(StoreIdentity::decodeNonces).orElse(List.of());
      retiredNonces.addAll(stored);
      if (!stored.containsAll(retiredNonces)) {
        store.put(key, encodeNonces(List.copyOf(retiredNonces)), WriteCondition.NONE);
      }
    } catch (StoreException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the nonces in {@code fields} that a server has recorded as in use since the last write
   * of {@code retired}. Fails if there is none, because any other nonce may be retired.
   */
  private List<String> selectUnretiredNonces(
      List<String> fields, RestoreGuard.Marker origin, StoredObject retired) {
    return store
        .get(getOriginKey(ORIGIN_PREFIX, origin))
        .filter(recorded -> !recorded.lastModified().isBefore(retired.lastModified()))
        .map(recorded -> decodeNonces(recorded).stream().filter(fields::contains).toList())
        .map(this::removeRetiredNonces)
        .filter(nonces -> !nonces.isEmpty())
        .orElseThrow(() ->
            new StoreException(
                StoreException.Kind.UNAVAILABLE,
                getOriginKey(RETIRED_PREFIX, origin)
                    + " is unreadable, and no server has recorded the ids since it was written"));
  }

  private List<String> removeRetiredNonces(List<String> nonces) {
    return nonces.stream().filter(nonce -> !retiredNonces.contains(nonce)).toList();
  }

  private Optional<StoredObject> readKey() {
    Optional<StoredObject> object = idKey.readObject();
    // Only the response may have been corrupt.
    return object
            .filter(found -> found.content().length > 0 && decodeNonces(found).isEmpty())
            .isPresent()
        ? idKey.readObject()
        : object;
  }

  /** Returns null before the store's first publish. */
  private static @Nullable String readFingerprint(ObjectStore connection) {
    return connection
        .get(ConditionCheckingStore.PROBE_KEY)
        .map(probe -> FINGERPRINT_PREFIX + computeChecksum(probe.lastModified().toString()))
        .orElse(null);
  }

  private List<String> getRandomNonces() {
    return selectRandomNonces(ids.stream().map(id -> id.substring(0, NONCE_LENGTH)).toList());
  }

  private void setIds(List<String> nonces, @Nullable String fingerprint) {
    String urlHash = computeChecksum(store.getUrl());
    ids =
        appendFingerprint(nonces, fingerprint).stream()
            .map(nonce -> nonce + "-" + urlHash)
            .toList();
    lastFingerprint = fingerprint;
    originOfIds = lastOrigin;
    wasProbeUnreadable = false;
    isRestoreRunning = false;
  }

  private static List<String> selectRandomNonces(List<String> nonces) {
    return nonces.stream().filter(nonce -> !nonce.startsWith(FINGERPRINT_PREFIX)).toList();
  }

  /**
   * Returns the nonces in {@code fields}, except those whose next fingerprint is another store's. A
   * server that takes fingerprints for nonces concatenates the sets of an original and its copy.
   */
  private static List<String> selectOwnNonces(List<String> fields, @Nullable String fingerprint) {
    List<String> nonces = new ArrayList<>();
    boolean isOwn = true;
    for (String field : fields.reversed()) {
      if (field.startsWith(FINGERPRINT_PREFIX)) {
        isOwn = field.equals(fingerprint);
      } else if (isOwn) {
        nonces.addFirst(field);
      }
    }
    return nonces;
  }

  private static List<String> appendFingerprint(List<String> nonces, @Nullable String fingerprint) {
    return fingerprint == null ? nonces : mergeNonces(nonces, List.of(fingerprint));
  }

  private void refreshUntilClosed() {
    int failureCount = 0;
    while (!isClosed) {
      Duration delay = REFRESH_INTERVAL;
      try {
        refreshIds();
        failureCount = 0;
      } catch (RuntimeException failure) {
        RoostException error = RoostException.from(failure);
        if (++failureCount == 2 && !isClosed) {
          LOGGER.warn("Cannot read or write {}: {}", KEY, error.getMessage());
        }
        if (error.getCode().isRetryable()) {
          delay = StoreRetrier.computeBackoff(failureCount, StorageEnvironment.SYSTEM.random());
        } else {
          wasRejected = true;
        }
      }
      firstRefresh.complete(null);
      try {
        Thread.sleep(delay);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private static List<String> mergeNonces(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  static byte[] encodeNonces(List<String> nonces) {
    String text = String.join(" ", nonces);
    return (text + " " + computeChecksum(text)).getBytes(UTF_8);
  }

  /** Returns no nonces if {@code object} is corrupt. */
  static List<String> decodeNonces(StoredObject object) {
    return decodeNonces(object.content());
  }

  static List<String> decodeNonces(byte[] content) {
    List<String> nonces =
        Stream.of(new String(content, UTF_8).split(" "))
            .filter(field -> field.matches("[0-9a-f]{" + NONCE_LENGTH + "}"))
            .toList();
    return Arrays.equals(encodeNonces(nonces), content) ? nonces : List.of();
  }

  static String computeChecksum(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
