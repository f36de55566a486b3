package io.roost.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new versions in a bucket that was restored in place, until the operator confirms the
 * restore. They would reuse the numbers of acknowledged versions, which {@link #FLOOR_KEY} prevents
 * from then on. Blocking and thread-safe.
 *
 * <p>{@link #ORIGIN_KEY} holds a nonce, and no nonce is written twice. So the same nonce with
 * another modification time is a copy. Publishers record that time for each nonce and store
 * address. A lost or corrupt key is created again, and never looks like a restore. {@link
 * RenewedMarker} covers a restore that skips that key.
 */
public final class RestoreGuard {
  static final String ORIGIN_KEY = "guard/origin";

  /**
   * Holds the lowest number for a new version after a restore. During {@code roost restore} it
   * holds the restore's id instead, which every release's publishers refuse.
   */
  static final String FLOOR_KEY = "guard/version-floor";

  private static final String RECORD_PREFIX = "guard/origin-times/";
  private static final String CONFIRMATION_SUFFIX = "confirmed";
  private static final String RUNNING_RESTORE_PREFIX = "restoring ";
  private static final int MAX_READ_COUNT = 4;

  /** A key's content and modification time, both as 16 hexadecimal digits. */
  record Marker(String value, String writeTime) {
    boolean isCopyOf(@Nullable Marker other) {
      return other != null && value.equals(other.value) && !writeTime.equals(other.writeTime);
    }
  }

  private final ObjectStore store;
  private final StoreRetrier retrier;
  private final SingleFlight check = new SingleFlight();
  private final RenewedMarker renewedMarker;
  private volatile @Nullable Marker verifiedOrigin;

  /** Whether the last read found neither the floor nor its copy. */
  private volatile boolean isFloorAbsent;

  public RestoreGuard(ObjectStore store, StoreRetrier retrier) {
    this.store = store;
    this.retrier = retrier;
    this.renewedMarker = new RenewedMarker(store);
  }

  /**
   * Returns the lowest number for a new version. Fails with {@code corrupt_data} after a restore
   * that has not been confirmed.
   */
  public long checkOrigin(StorageEnvironment environment) {
    Marker previousOrigin = verifiedOrigin;
    var floor = new AtomicLong();
    boolean wasCopy = renewedMarker.wasCopy();
    environment.runInParallel(
        () -> check.runOrJoin(() -> verifyOrigin(environment.random())),
        () -> floor.set(readVersionFloor()),
        () -> checkRenewedMarker(environment));
    // The floor is written before its confirmation, so it must be read after it.
    return Objects.equals(previousOrigin, verifiedOrigin) && !wasCopy
        ? floor.get()
        : readVersionFloor();
  }

  private void checkRenewedMarker(StorageEnvironment environment) {
    if (renewedMarker.checkAndRenew(environment)) {
      throw createRestoreError();
    }
  }

  /** Fails as {@link #checkOrigin} does, but writes nothing. */
  public void checkNoUnconfirmedRestore() {
    checkNoRunningRestore();
    if (hasUnconfirmedRestore()) {
      throw createRestoreError();
    }
  }

  /** Fails with {@code store_unavailable} from {@link #beginRestore} until {@link #endRestore}. */
  public void checkNoRunningRestore() {
    if (findRunningRestore().isPresent()) {
      throw createRunningRestoreError();
    }
  }

  /** As {@link #checkNoRunningRestore}, but passes if the credentials may not read the key. */
  public void checkNoRunningRestoreIfReadable() {
    try {
      checkNoRunningRestore();
    } catch (StoreException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
    }
  }

  /** Returns the id of the restore that has begun and not ended. */
  public Optional<String> findRunningRestore() {
    return readObject(FLOOR_KEY).flatMap(RestoreGuard::decodeRestoreId);
  }

  /** Marks an empty store as being restored. {@code restoreId} is 16 hexadecimal digits. */
  public void beginRestore(String restoreId) {
    byte[] content =
        (RUNNING_RESTORE_PREFIX + restoreId + " " + StoreIdentity.computeChecksum(restoreId))
            .getBytes(UTF_8);
    if (!store.tryPut(FLOOR_KEY, content, WriteCondition.IF_ABSENT, retrier)
        && !findRunningRestore().equals(Optional.of(restoreId))) {
      throw new RoostException(
          ErrorCode.CONFLICT, "another restore to " + store.getUrl() + " started first");
    }
  }

  /** Gives a store that is being restored the key by which {@link StorePin} identifies it. */
  public void createOrigin(RandomGenerator random) {
    var _ = readOrCreateOrigin(random);
  }

  /**
   * Opens a restored store to servers and publishers, and returns the lowest number for a new
   * version.
   *
   * @param originalFloor that of the store that was backed up
   * @param originalNonces those of that store's ids, which its running servers must not keep
   */
  public long endRestore(
      long originalFloor, List<String> originalNonces, StorageEnvironment environment) {
    StoredObject mark =
        readObject(FLOOR_KEY).filter(object -> decodeRestoreId(object).isPresent()).orElse(null);
    if (mark != null) {
      StoreIdentity.retireNonces(
          store, retrier, readOrCreateOrigin(environment.random()), originalNonces);
      verifyOrigin(environment.random());
      byte[] content = encodeFloor(computeFloor(environment.time(), originalFloor));
      var _ = store.tryPut(FLOOR_KEY, content, WriteCondition.ifMatch(mark.etag()), retrier);
    }
    return readVersionFloor();
  }

  /**
   * Confirms a restore, after which no version number or store id of the original is used again.
   *
   * @param isRestored whether the operator declares a restore that modification times may not show
   * @return the lowest number for a new version, or empty if there is no restore to confirm
   */
  public OptionalLong finishRestore(boolean isRestored, StorageEnvironment environment) {
    checkNoRunningRestore();
    boolean replacesOriginal = isRestored || hasUnconfirmedRestore();
    OptionalLong floor =
        replacesOriginal || isUnusedCopy()
            ? OptionalLong.of(raiseVersionFloor(environment.time()))
            : OptionalLong.empty();
    if (replacesOriginal) {
      StoreIdentity.retireNonces(
          store,
          retrier,
          readOrCreateOrigin(environment.random()),
          StoreIdentity.readStoredNonces(store, retrier));
    }
    confirmRestore();
    return floor;
  }

  private boolean hasUnconfirmedRestore() {
    return readOrigin()
            .filter(origin -> hasOtherRecordedTime(origin) && !isConfirmed(origin))
            .isPresent()
        || renewedMarker.isCopy();
  }

  /** Returns whether only the original of this store has had publishers and confirmations. */
  private boolean isUnusedCopy() {
    Marker origin = readOrigin().orElse(null);
    if (origin == null) {
      return false;
    }
    List<String> keys = new ArrayList<>();
    store.forEachObject(getRecordKey(origin, ""), retrier, object -> keys.add(object.key()));
    List<String> times =
        keys.stream()
            .flatMap(key -> readObject(key).flatMap(RestoreGuard::decodeMarker).stream())
            .map(Marker::value)
            .toList();
    return !times.isEmpty() && !times.contains(origin.writeTime());
  }

  /** Makes every segment skip the numbers that the restored copy may lack. */
  private long raiseVersionFloor(TimeSource time) {
    long floor =
        computeFloor(
            time,
            readObject(FLOOR_KEY)
                .flatMap(RestoreGuard::decodeFloor)
                .orElseGet(this::readLostFloor));
    retrier.run(() -> store.put(FLOOR_KEY, encodeFloor(floor), WriteCondition.NONE));
    return floor;
  }

  private long computeFloor(TimeSource time, long previousFloor) {
    long epochSecond =
        Math.max(
            retrier.call(store::getStoreTime).getEpochSecond(), time.currentTimeMillis() / 1000);
    return VersionGaps.computeFloor(epochSecond, previousFloor);
  }

  /** Returns 0 if the store was never restored. */
  public long readVersionFloor() {
    StoredObject object = readObject(FLOOR_KEY).orElse(null);
    if (object == null) {
      return readLostFloor();
    }
    if (decodeRestoreId(object).isPresent()) {
      throw createRunningRestoreError();
    }
    long floor =
        decodeFloor(object)
            .orElseThrow(() ->
                new RoostException(
                    ErrorCode.CORRUPT_DATA,
                    FLOOR_KEY + " is corrupt; run `roost rebuild-catalog --restored`"));
    isFloorAbsent = false;
    return floor;
  }

  /** Returns the audit's copy of the floor. A store that was never restored costs one read. */
  private long readLostFloor() {
    long floor = isFloorAbsent ? 0 : new RestoreAudit(store, retrier).readVersionFloor();
    isFloorAbsent = floor == 0;
    return floor;
  }

  private static byte[] encodeFloor(long floor) {
    return StoreIdentity.encodeNonces(List.of(HexFormat.of().toHexDigits(floor)));
  }

  static Optional<String> decodeRestoreId(StoredObject object) {
    String text = new String(object.content(), UTF_8);
    return text.startsWith(RUNNING_RESTORE_PREFIX)
        ? StoreIdentity.decodeNonces(
                text.substring(RUNNING_RESTORE_PREFIX.length()).getBytes(UTF_8))
            .stream()
            .findFirst()
        : Optional.empty();
  }

  static RoostException createRunningRestoreError() {
    return new RoostException(
        ErrorCode.STORE_UNAVAILABLE,
        "the restore of this store has not finished; if `roost restore` was interrupted, run it again");
  }

  private static Optional<Long> decodeFloor(StoredObject object) {
    return decodeMarker(object).map(marker -> HexFormat.fromHexDigitsToLong(marker.value()));
  }

  /**
   * The last step of {@link #finishRestore}: allows publishes at every address, and deletes corrupt
   * keys.
   */
  public void confirmRestore() {
    listCorruptKeys().forEach(key -> retrier.run(() -> store.delete(key)));
    renewedMarker.clearRecords(retrier);
    readOrigin()
        .ifPresent(origin ->
            retrier.run(() ->
                store.put(
                    getRecordKey(origin, CONFIRMATION_SUFFIX),
                    StoreIdentity.encodeNonces(List.of(origin.writeTime())),
                    WriteCondition.NONE)));
  }

  /** Returns the corrupt keys, with which a restore is not detected, and unreadable markers. */
  public List<String> listCorruptKeys() {
    List<String> keys = new ArrayList<>();
    store.forEachObject(ORIGIN_KEY, retrier, object -> keys.add(object.key()));
    return keys.stream()
        .filter(key ->
            isUnreadable(key)
                || readObject(key).filter(object -> decodeMarker(object).isEmpty()).isPresent())
        .toList();
  }

  /** Returns the nonce and the time of {@link #ORIGIN_KEY}, or "" if it is missing or corrupt. */
  public String readOriginId() {
    return readOrigin().map(origin -> origin.value() + "-" + origin.writeTime()).orElse("");
  }

  Optional<Marker> readOrigin() {
    return readObject(ORIGIN_KEY).flatMap(RestoreGuard::decodeMarker);
  }

  /** Returns whether a publisher at this address recorded another time for {@code origin}. */
  boolean hasOtherRecordedTime(Marker origin) {
    return readObject(getAddressRecordKey(origin))
        .flatMap(RestoreGuard::decodeMarker)
        .filter(recorded -> !recorded.value().equals(origin.writeTime()))
        .isPresent();
  }

  private String getAddressRecordKey(Marker origin) {
    return getRecordKey(origin, hashAddress(store));
  }

  static String hashAddress(ObjectStore store) {
    return StoreIdentity.computeChecksum(store.getEndpoint() + " " + store.getUrl());
  }

  private Marker readOrCreateOrigin(RandomGenerator random) {
    return readOrCreateMarker(ORIGIN_KEY, () -> HexFormat.of().toHexDigits(random.nextLong()));
  }

  private void verifyOrigin(RandomGenerator random) {
    Marker origin = readOrCreateOrigin(random);
    if (origin.equals(verifiedOrigin)) {
      return;
    }
    Marker recorded = readOrCreateMarker(getAddressRecordKey(origin), origin::writeTime);
    if (!recorded.value().equals(origin.writeTime()) && !isConfirmed(origin)) {
      throw createRestoreError();
    }
    verifiedOrigin = origin;
  }

  private RoostException createRestoreError() {
    return new RoostException(
        ErrorCode.CORRUPT_DATA,
        ("the modification time of a key under guard/ has changed, so %s was restored from a copy and may lack acknowledged versions;"
                + " follow \"Copies by other tools\" in docs/backup.md, where `roost rebuild-catalog --restored` confirms the restore")
            .formatted(store.getUrl()));
  }

  boolean isConfirmed(Marker origin) {
    return readObject(getRecordKey(origin, CONFIRMATION_SUFFIX))
        .flatMap(RestoreGuard::decodeMarker)
        .filter(confirmation -> confirmation.value().equals(origin.writeTime()))
        .isPresent();
  }

  private Marker readOrCreateMarker(String key, Supplier<String> initialValue) {
    Optional<StoredObject> object = readObject(key);
    if (object.flatMap(RestoreGuard::decodeMarker).isEmpty()) {
      WriteCondition condition =
          object
              .map(StoredObject::etag)
              .map(WriteCondition::ifMatch)
              .orElse(WriteCondition.IF_ABSENT);
      // Each attempt has its own nonce, in case the store applies two of them.
      var _ =
          retrier.call(() ->
              store.tryPut(
                  key,
                  StoreIdentity.encodeNonces(List.of(initialValue.get())),
                  condition,
                  StoreRetrier.NONE));
      object = readObject(key);
    }
    return object
        .flatMap(RestoreGuard::decodeMarker)
        .orElseThrow(() ->
            new StoreException(
                StoreException.Kind.UNAVAILABLE, key + " is missing or corrupt after a write"));
  }

  /** Reads a corrupt object again, since only the response may be corrupt. */
  private Optional<StoredObject> readObject(String key) {
    for (int count = 1; ; count++) {
      Optional<StoredObject> object =
          retrier.call(() -> key.equals(ORIGIN_KEY) ? getOrRecoverOrigin() : store.get(key));
      if (object.isEmpty()
          || decodeMarker(object.get()).isPresent()
          || decodeRestoreId(object.get()).isPresent()
          || count == MAX_READ_COUNT) {
        return object;
      }
    }
  }

  private Optional<StoredObject> getOrRecoverOrigin() {
    try {
      return store.get(ORIGIN_KEY);
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      return Optional.of(recoverOrigin().orElseThrow(() -> failure));
    }
  }

  /**
   * Returns the origin key without reading it, since a store with its own checksums fails each read
   * of a damaged object. Its listed time must be that which the records of exactly one nonce hold,
   * which is not so after a restore.
   */
  private Optional<StoredObject> recoverOrigin() {
    try {
      List<ObjectSummary> objects = store.streamObjects(ORIGIN_KEY, StoreRetrier.NONE).toList();
      ObjectSummary origin =
          objects.stream().filter(object -> object.key().equals(ORIGIN_KEY)).findAny().orElse(null);
      if (origin == null) {
        return Optional.empty();
      }
      String writeTime = formatTime(origin.lastModified());
      List<String> nonces =
          objects.stream()
              .map(ObjectSummary::key)
              .filter(key -> key.matches(RECORD_PREFIX + "[0-9a-f]{16}-.*"))
              .filter(key ->
                  store
                      .get(key)
                      .flatMap(RestoreGuard::decodeMarker)
                      .filter(recorded -> recorded.value().equals(writeTime))
                      .isPresent())
              .map(key -> key.substring(RECORD_PREFIX.length(), key.lastIndexOf('-')))
              .distinct()
              .toList();
      return Optional.of(
              new StoredObject(
                  StoreIdentity.encodeNonces(nonces), origin.etag(), origin.lastModified()))
          .filter(_ -> nonces.size() == 1);
    } catch (StoreException _) {
      return Optional.empty();
    }
  }

  /** Returns whether each read of a marker fails for the retry timeout, unlike others. */
  private boolean isUnreadable(String key) {
    try {
      var _ = retrier.call(() -> store.get(key));
      return false;
    } catch (StoreException failure) {
      if (failure.isTransient()
          && (key.equals(ORIGIN_KEY)
              ? recoverOrigin().isPresent()
              : key.startsWith(RenewedMarker.PREFIX) && readOrigin().isPresent())) {
        return true;
      }
      throw failure;
    }
  }

  private static String formatTime(Instant time) {
    return HexFormat.of().toHexDigits(time.getEpochSecond());
  }

  static Optional<Marker> decodeMarker(StoredObject object) {
    return StoreIdentity.decodeNonces(object).stream()
        .findFirst()
        .map(value -> new Marker(value, formatTime(object.lastModified())));
  }

  private static String getRecordKey(Marker origin, String suffix) {
    return RECORD_PREFIX + origin.value() + "-" + suffix;
  }
}
