package io.roost.storage.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The note that lists, in order, the updates of a combined version. Each is a line feed, its load
 * id, a tab and the summary of its ids. Load ids have no control characters, so the note is
 * unambiguous.
 */
public final class CombinedLoads {
  public static final String NOTE = "roost.combined_loads";

  private static final Pattern LOAD_ID = Pattern.compile("\n([^\t\n]+)\t([^\n]*)");

  private CombinedLoads() {}

  public static String formatEntry(String loadId, String summary) {
    return "\n" + loadId + "\t" + summary;
  }

  /** Returns whether one of the loads that {@code record} combines has ids to add. */
  static boolean hasAddition(VersionRecord record) {
    return record.notes().getOrDefault(NOTE, "").contains("\t+");
  }

  /** Returns the summary of {@code loadId}, or empty if {@code record} does not combine it. */
  public static Optional<String> findSummary(VersionRecord record, String loadId) {
    String note = record.notes().getOrDefault(NOTE, "");
    String prefix = formatEntry(loadId, "");
    int index = note.indexOf(prefix);
    return index < 0
        ? Optional.empty()
        : note.substring(index + prefix.length()).lines().findFirst();
  }

  /** Returns for each combined load a short copy of {@code record} with its id and summary. */
  public static List<VersionRecord> splitRecord(VersionRecord record) {
    return LOAD_ID
        .matcher(record.notes().getOrDefault(NOTE, ""))
        .results()
        .map(match ->
            new VersionRecord(
                record.segment(),
                record.version(),
                record.data(),
                match.group(1),
                record.publishedAt(),
                "",
                Map.of(VersionKind.UPDATE_NOTE, match.group(2))))
        .toList();
  }

  /** Returns the load ids that {@code record} combines, which exclude its own. */
  public static List<String> listLoadIds(VersionRecord record) {
    return LOAD_ID
        .matcher(record.notes().getOrDefault(NOTE, ""))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
