package io.roost.query.version;

import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read of a pointer by a reader.
 *
 * @param knownBefore the newest entry that the reader had seen when it sent the read. Only that is
 *     evidence against the pointer: a publish may overtake the response.
 * @param reloadCount the number of catalog reloads before the read
 * @param sequence the position of the read in the order in which reads were sent
 * @param isVerified whether the history proves that no newer version was acknowledged
 */
record PointerRead(
    StoredPointer stored,
    CatalogEntry knownBefore,
    long reloadCount,
    Timestamp sentAt,
    long sequence,
    boolean isVerified) {

  PointerRead withVerifiedPointer(StoredPointer verified) {
    return new PointerRead(verified, knownBefore, reloadCount, sentAt, sequence, true);
  }

  /** Returns whether the pointer's short history holds {@code entry}'s number and object. */
  boolean containsVersion(CatalogEntry entry) {
    return stored
        .pointer()
        .findRecord(entry.version())
        .filter(record -> Objects.equals(record.data(), entry.data()))
        .isPresent();
  }

  /** Returns how the pointer contradicts {@code knownBefore}, or null if it does not. */
  @Nullable String describeRegression() {
    Pointer pointer = stored.pointer();
    String problem;
    if (pointer.getVersion() < knownBefore.version()) {
      problem =
          "segment %s went backward in the store, from version %d to %d"
              .formatted(pointer.segment(), knownBefore.version(), pointer.getVersion());
    } else if (pointer.getVersion() == knownBefore.version()
        && !Objects.equals(pointer.getData(), knownBefore.data())) {
      problem =
          "version %d of segment %s names two objects: %s earlier, and %s now"
              .formatted(
                  knownBefore.version(),
                  pointer.segment(),
                  describeObject(knownBefore.data()),
                  describeObject(pointer.getData()));
    } else {
      return null;
    }
    return problem + "; repair its pointer, or restart the readers if the bucket was restored";
  }

  private static String describeObject(@Nullable SegmentVersion data) {
    return data == null ? "a tombstone" : data.getObjectKey();
  }
}
