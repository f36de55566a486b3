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

  /** Returns whether {@code names} are a data frame's index and a name such as {@code user_id}. */
  static boolean isIdBesideIndex(List<String> names) {
    return names.size() == 2 && isIndexName(names.getFirst()) && Fields.isIdName(names.getLast());
  }

  static boolean isIndex(String column) {
    return INDEX.matcher(column).matches();
  }

  /** Returns the index of {@code column}. Letter case is ignored unless a name matches exactly. */
  static int findColumn(List<String> names, @Nullable String column) {
    if (column == null) {
      if (names.size() != 1) {
        throw Arguments.createError(describeAmbiguous(names));
      }
      return 0;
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
            fields.stream().allMatch(Fields::isId)
                ? ", or write one id per line"
                : fields.stream().anyMatch(Columns::isIndexName)
                    ? "; the ids may also be the unnamed column, such as a data frame's index"
                    : "");
  }

  static String describeMissing(List<String> names, String column) {
    return "there is no column %s among %s"
        .formatted(Arguments.quoteValue(column), quoteFields(names));
  }

  private static String quoteFields(List<String> fields) {
    return Arguments.quoteValue(String.join(", ", fields));
  }
}
