package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the repeat of an update with the load that has won. Blocking and thread-safe.
 *
 * <p>A version's record is permanent, and a whole checksum in it would identify a single id by
 * search. So the comparison uses the version's {@link UpdateIds}. Once those are erased or damaged,
 * only the summary is compared. See journal/decisions/repeats-without-checksums.md.
 */
final class UpdateMatcher {
  /** Limits the reads in flight. Concurrent repeats of one version share a slot, and its read. */
  private static final int SLOT_COUNT = 16;

  private record StoredUpdate(VersionRecord record, UpdateIds ids, List<String> loadIds) {}

  private final MetadataReader metadata;
  private final List<Slot> slots = Stream.generate(Slot::new).limit(SLOT_COUNT).toList();

  UpdateMatcher(MetadataReader metadata) {
    this.metadata = metadata;
  }

  /** Returns whether {@code storedId} made {@code update} in {@code record}. */
  boolean matchesLoad(IdUpdate update, VersionRecord record, String storedId) {
    boolean isCombined = !record.loadId().equals(storedId);
    String summary =
        isCombined
            ? CombinedLoads.findSummary(record, storedId).orElse(null)
            : record.notes().get(VersionKind.UPDATE_NOTE);
    if (!update.summary().equals(summary) && !update.formatChecksumSummary().equals(summary)) {
      return false;
    }
    StoredUpdate stored = slots.get((int) (record.version() % SLOT_COUNT)).readUpdate(record);
    // Releases before 0.6.0 did not list the loads of a combined version.
    if (stored == null || (isCombined && stored.ids.loads().isEmpty())) {
      return true;
    }
    UpdateIds expected =
        isCombined ? stored.ids.loads().get(stored.loadIds.indexOf(storedId)).ids() : stored.ids;
    UpdateIds actual = update.listIds();
    return matchesList(expected.added(), actual.added())
        && matchesList(expected.removed(), actual.removed())
        && Arrays.equals(expected.stamps().orElse(null), actual.stamps().orElse(null));
  }

  /** The summary has the checksum of a list that was not kept. */
  private static boolean matchesList(Optional<int[]> expected, Optional<int[]> actual) {
    return expected.isEmpty() || Arrays.equals(expected.get(), actual.orElse(null));
  }

  private final class Slot {
    private SoftReference<@Nullable StoredUpdate> cached = new SoftReference<>(null);

    /** Returns null if the ids of {@code record} are erased or damaged. */
    synchronized @Nullable StoredUpdate readUpdate(VersionRecord record) {
      StoredUpdate update = cached.get();
      if (update == null || !Objects.equals(update.record, record)) {
        try {
          update =
              new StoredUpdate(
                  record, UpdateIds.readIds(metadata, record), CombinedLoads.listLoadIds(record));
        } catch (RoostException failure) {
          if (failure.getCode() != ErrorCode.VERSION_EXPIRED
              && failure.getCode() != ErrorCode.CORRUPT_DATA) {
            throw failure;
          }
          return null;
        }
        cached = new SoftReference<>(update);
      }
      return update;
    }
  }
}
