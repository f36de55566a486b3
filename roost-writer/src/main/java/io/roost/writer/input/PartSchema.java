package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a text or Parquet part.
 *
 * @param columnNames a text part's header, a Parquet part's id column, or null without a header
 */
record PartSchema(
    String partName, InputFormat format, int columnCount, @Nullable List<String> columnNames) {
  /**
   * Throws if a part without a header contradicts another part of its export, since only the other
   * parts show what its columns hold. Parts that name their id column may differ.
   *
   * @param hasColumnOption false if each part has only one column with values
   */
  static void checkParts(List<PartSchema> parts, boolean hasColumnOption) {
    var headerlessByLayout =
        parts.stream()
            .filter(part -> part.columnNames == null)
            .collect(
                Collectors.toMap(
                    part -> List.of(part.format, part.columnCount),
                    part -> part,
                    (first, _) -> first,
                    LinkedHashMap::new));
    for (PartSchema headerless : headerlessByLayout.values()) {
      for (PartSchema other : parts) {
        if (headerless.contradicts(other, hasColumnOption)) {
          throw Arguments.createError(
              ("%s has no header and %s, but %s has %s; remove the file that is no part of the"
                      + " export, or give it a header and name the id column with --column")
                  .formatted(
                      headerless.partName,
                      headerless.describeColumns(),
                      other.partName,
                      other.describeColumns()));
        }
      }
    }
  }

  private boolean contradicts(PartSchema other, boolean hasColumnOption) {
    return other.format == InputFormat.PARQUET
        || (hasColumnOption
            && (other.columnCount != columnCount
                || (other.columnNames != null && other.format != format)));
  }

  private String describeColumns() {
    return columnCount
        + " "
        + format.name().toLowerCase(Locale.ROOT)
        + (columnCount == 1 ? " column" : " columns");
  }
}
