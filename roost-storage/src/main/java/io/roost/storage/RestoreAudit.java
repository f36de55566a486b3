package io.roost.storage;

import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Records which segments were damaged when a restore finished. A repair must refuse the version
 * numbers that the restore lost, but not those that readers have served since, and nothing else
 * tells the two apart. Blocking and thread-safe.
 */
public final class RestoreAudit {
  /** Holds the restore's version floor, and then a hash of each damaged segment's name. */
  private static final String KEY = "guard/restore-audit";

  private final ObjectStore store;
  private final StoreRetrier retrier;

  public RestoreAudit(ObjectStore store, StoreRetrier retrier) {
    this.store = store;
    this.retrier = retrier;
  }

  /** Records the result of verifying every segment after the restore with {@code versionFloor}. */
  public void recordDamage(long versionFloor, Collection<String> damagedSegments) {
    byte[] content =
        StoreIdentity.encodeNonces(
            Stream.concat(
                    Stream.of(HexFormat.of().toHexDigits(versionFloor)),
                    damagedSegments.stream().map(RestoreAudit::hashName))
                .toList());
    retrier.run(() -> store.put(KEY, content, WriteCondition.NONE));
  }

  /** Returns the floor of the latest restore that has recorded its result, or 0. */
  public long readVersionFloor() {
    return readFields().stream().findFirst().map(HexFormat::fromHexDigitsToLong).orElse(0L);
  }

  /** Returns true unless the restore with {@code versionFloor} is known to have left it intact. */
  public boolean mayHaveDamaged(String segment, long versionFloor) {
    List<String> fields = readFields();
    return fields.indexOf(HexFormat.of().toHexDigits(versionFloor)) != 0
        || fields.contains(hashName(segment));
  }

  private List<String> readFields() {
    return retrier.call(() -> store.get(KEY)).map(StoreIdentity::decodeNonces).orElse(List.of());
  }

  private static String hashName(String segment) {
    return HexFormat.of().toHexDigits(CatalogEntry.hashEtag(segment));
  }
}
