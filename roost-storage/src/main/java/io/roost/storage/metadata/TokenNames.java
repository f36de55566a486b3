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
    List<String> names = splitNote(record);
    int index = names.size() == 1 ? 0 : CombinedLoads.listLoadIds(record).indexOf(loadId);
    return index < 0 || index >= names.size()
        ? Optional.empty()
        : Optional.of(names.get(index)).filter(TokenNames::isName);
  }

  /** Returns the distinct token names of the loads of {@code record}. */
  public static List<String> listNames(VersionRecord record) {
    return splitNote(record).stream().filter(TokenNames::isName).distinct().toList();
  }

  private static List<String> splitNote(VersionRecord record) {
    return List.of(record.notes().getOrDefault(NOTE, NO_NAME).split(" ", -1));
  }

  private static boolean isName(String name) {
    return !name.equals(NO_NAME);
  }
}
