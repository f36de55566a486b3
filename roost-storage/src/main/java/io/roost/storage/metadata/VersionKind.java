package io.roost.storage.metadata;

import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * What a version did, according to its record. A version can be of several kinds. The order of the
 * constants is part of the stored format of {@link HistoryLinks}.
 */
public enum VersionKind {
  /** An update that adds ids, or a version that may have been one before its record was lost. */
  ADDITION,
  /** A version whose ids do not derive from its predecessor's, so any but an update. */
  OVERWRITE,
  /** A replacement with {@code allow_removals}. */
  ALLOWED_REMOVALS,
  /** A rollback, or a version that may have been one before its record was lost. */
  ROLLBACK,
  /** A tombstone, or a version that may have been one before its record was lost. */
  DELETION,
  /** A version with {@link CombinedLoads} that is no {@link #ADDITION}. */
  COMBINED_REMOVALS;

  /** The counts of an update's added and removed ids, each with all or part of a checksum. */
  public static final String UPDATE_NOTE = "update";

  public static final String ALLOW_REMOVALS_NOTE = "allow_removals";

  /**
   * The version that a rollback copied. It is 0 in a version that derives from no earlier one, as a
   * repair can write it.
   */
  public static final String ROLLBACK_NOTE = "rollback_of";

  /** A rollback with this note has applied again all updates after the version that it names. */
  public static final String REAPPLIED_NOTE = "roost.reapplied_after";

  /** The version of each operand that a freeze has read. */
  public static final String SOURCE_VERSIONS_NOTE = "source_versions";

  private static final Pattern UPDATE_SUMMARY = Pattern.compile("([+-]\\d+:\\p{XDigit}{8} ?){1,2}");
  private static final Pattern VERSION = Pattern.compile("0|[1-9]\\d{0,17}");

  public boolean matchesRecord(VersionRecord record) {
    return switch (this) {
      case ADDITION ->
          CombinedLoads.hasAddition(record)
              || getUpdateSummary(record).startsWith("+")
              || (record.isReconstructed() && !record.isSkipped());
      case OVERWRITE -> getUpdateSummary(record).isEmpty();
      // Before records had links, callers could write a note of this name.
      case ALLOWED_REMOVALS ->
          record.notes().containsKey(ALLOW_REMOVALS_NOTE)
              && record.notes().containsKey(HistoryLinks.NOTE);
      case ROLLBACK -> findRollbackTarget(record).isPresent();
      case DELETION -> record.isDeleted() && !record.isSkipped();
      case COMBINED_REMOVALS ->
          record.notes().containsKey(CombinedLoads.NOTE) && !ADDITION.matchesRecord(record);
    };
  }

  /** Returns the parent of a {@link #ROLLBACK}. */
  public static OptionalLong findRollbackTarget(VersionRecord record) {
    if (record.isReconstructed() && !record.isSkipped()) {
      return OptionalLong.of(0); // Its parent is unknown.
    }
    String note = record.notes().getOrDefault(ROLLBACK_NOTE, "");
    return VERSION.matcher(note).matches() && Long.parseLong(note) < record.version()
        ? OptionalLong.of(Long.parseLong(note))
        : OptionalLong.empty();
  }

  /**
   * Returns whether {@code rollback} has applied the update of the earlier {@code version} again.
   */
  public static boolean isReapplied(VersionRecord rollback, long version) {
    String note = rollback.notes().getOrDefault(REAPPLIED_NOTE, "");
    return VERSION.matcher(note).matches() && Long.parseLong(note) < version;
  }

  /**
   * Returns whether {@code notes} are an update's. A caller's note of that name has another form.
   */
  public static boolean hasUpdateSummary(Map<String, String> notes) {
    return UPDATE_SUMMARY.matcher(notes.getOrDefault(UPDATE_NOTE, "")).matches();
  }

  /** Returns an empty string unless {@code record} is an update. */
  private static String getUpdateSummary(VersionRecord record) {
    return hasUpdateSummary(record.notes()) ? record.notes().getOrDefault(UPDATE_NOTE, "") : "";
  }
}
