package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the first row of a CSV or TSV part was taken for, if no column name confirmed it.
 *
 * @param header the value that was skipped as a column name, or null if the row is data
 */
record FirstRow(String partName, long lineNumber, @Nullable String header) {
  /**
   * Throws if a part has a header that the input's first part lacks. It may be an invalid id, or
   * the name of another column.
   */
  static void checkHeaders(List<FirstRow> rows) {
    for (FirstRow row : rows) {
      if (row.header != null && !row.header.equalsIgnoreCase(rows.getFirst().header)) {
        throw InputErrors.createLineError(
            row.partName,
            row.lineNumber,
            "%s is neither an id nor the header of %s; if it is a header, name it with --column"
                .formatted(Arguments.quoteValue(row.header), rows.getFirst().partName));
      }
    }
  }
}
