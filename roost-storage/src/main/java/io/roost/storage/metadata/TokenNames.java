package io.roost.storage.metadata;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The note that names the token of a version's load. If the {@link CombinedLoads} of a version have
 * different tokens, it has one name for each load, in order and separated by spaces.
 */
public final class TokenNames {
  public static final String NOTE = "roost.token";

  /** As {@link #NOTE}, with a short hash of the secret of each named token that could only add. */
  public static final String HASH_NOTE = "roost.token_hash";

  /** The notes that only a writer may set. */
  public static final List<String> NOTES = List.of(NOTE, HASH_NOTE);

  /** Stands for a load without a named token. No name starts with this character. */
  private static final String NO_NAME = "-";

  private TokenNames() {}

  /** Returns the note for the loads with {@code names}, which are empty for those without one. */
  public static String formatNote(List<String> names) {
    return names.stream().distinct().count() == 1
        ? names.getFirst()
        : names.stream()
            .map(name -> name.isEmpty() ? NO_NAME : name)
            .collect(Collectors.joining(" "));
  }

  /** Returns the token name of the load with the stored id {@code loadId} in {@code record}. */
  public static Optional<String> findName(VersionRecord record, String loadId) {
    return findEntry(record, NOTE, loadId);
  }

  /** As {@link #findName}, for {@link #HASH_NOTE}. */
  public static Optional<String> findHash(VersionRecord record, String loadId) {
    return findEntry(record, HASH_NOTE, loadId);
  }

  private static Optional<String> findEntry(VersionRecord record, String note, String loadId) {
    List<String> names = splitNote(record, note);
    int index = names.size() == 1 ? 0 : CombinedLoads.listLoadIds(record).indexOf(loadId);
    return index < 0 || index >= names.size()
        ? Optional.empty()
        : Optional.of(names.get(index)).filter(TokenNames::isName);
  }

  /** Returns the distinct token names of the loads of {@code record}. */
  public static List<String> listNames(VersionRecord record) {
    return splitNote(record, NOTE).stream().filter(TokenNames::isName).distinct().toList();
  }

  private static List<String> splitNote(VersionRecord record, String note) {
    return List.of(record.notes().getOrDefault(note, NO_NAME).split(" ", -1));
  }

  private static boolean isName(String name) {
    return !name.equals(NO_NAME);
  }
}
