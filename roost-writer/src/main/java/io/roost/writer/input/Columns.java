package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the id column of a table. Errors have no location. */
final class Columns {
  private static final Pattern INDEX = Pattern.compile("[0-9]+");

  private static final Pattern PANDAS_INDEX_NAME =
      Pattern.compile("|Unnamed: 0|__index_level_\\d+__");

  private Columns() {}

  /** Returns whether pandas or R writes {@code name} for the row labels of a data frame. */
  static boolean isIndexName(String name) {
    return PANDAS_INDEX_NAME.matcher(name).matches();
  }

  /**
   * Returns the position of the only column beside a data frame's index, or -1. Its name must
   * denote an id, because the ids may also be the index, beside a column such as {@code score}.
   */
  static int findBesideIndex(List<String> names) {
    List<String> others = names.stream().filter(name -> !isIndexName(name)).toList();
    return others.size() == 1 && Fields.isIdName(others.getFirst())
        ? names.indexOf(others.getFirst())
        : -1;
  }

  static boolean isIndex(String column) {
    return INDEX.matcher(column).matches();
  }

  /** Returns the index of {@code column}. Letter case is ignored unless a name matches exactly. */
  static int findColumn(List<String> names, @Nullable String column) {
    if (column == null) {
      int index = names.size() == 1 ? 0 : findBesideIndex(names);
      if (index < 0) {
        throw Arguments.createError(describeAmbiguous(names));
      }
      return index;
    }
    boolean hasExactMatch = names.contains(column);
    int[] matches =
        IntStream.range(0, names.size())
            .filter(index ->
                hasExactMatch
                    ? column.equals(names.get(index))
                    : column.equalsIgnoreCase(names.get(index)))
            .toArray();
    if (matches.length == 0) {
      throw Arguments.createError(describeMissing(names, column));
    }
    if (matches.length > 1) {
      throw Arguments.createError(
          matches.length + " columns are named " + Arguments.quoteValue(column));
    }
    return matches[0];
  }

  static String describeAmbiguous(List<String> fields) {
    return "there are %d columns (%s); select the id column with --column%s"
        .formatted(
            fields.size(),
            quoteFields(fields),
            fields.stream().allMatch(Fields::isId) ? ", or write one id per line" : "");
  }

  static String describeMissing(List<String> names, String column) {
    return "there is no column %s among %s"
        .formatted(Arguments.quoteValue(column), quoteFields(names));
  }

  private static String quoteFields(List<String> fields) {
    return Arguments.quoteValue(String.join(", ", fields));
  }
}
