package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.List;

/**
 * What the start of a part was taken for, if no column name confirmed it.
 *
 * @param location the part's name and, in text, the line
 * @param value the row's value in the id column
 */
record FirstRow(String location, Kind kind, String value) {
  enum Kind {
    DATA,
    /** The part's only row, with an id in each of several fields. */
    ID_LIST,
    HEADER,
    /** The column name in a Parquet schema. */
    SCHEMA
  }

  /** Throws unless the first rows of one input's parts show the same column of one table. */
  static void checkParts(List<FirstRow> rows) {
    if (!rows.isEmpty() && rows.stream().allMatch(row -> row.kind == Kind.ID_LIST)) {
      throw Arguments.createError(
          rows.getFirst().location
              + ": the only row has an id in every field; write one id per line, or pass"
              + " --no-header to read only the selected column");
    }
    FirstRow firstText = null;
    FirstRow firstNamed = null;
    for (FirstRow row : rows) {
      if (row.kind != Kind.SCHEMA) {
        firstText = firstText == null ? row : firstText;
        // A header that the first part lacks may be an invalid id.
        if (row.kind == Kind.HEADER) {
          row.checkName(firstText, Fields.isId(row.value) ? "not" : "neither an id nor");
        }
      }
      if (row.kind == Kind.HEADER || row.kind == Kind.SCHEMA) {
        firstNamed = firstNamed == null ? row : firstNamed;
        row.checkName(firstNamed, "not");
      }
    }
  }

  private void checkName(FirstRow expected, String negation) {
    if (!value.equalsIgnoreCase(expected.value)) {
      throw Arguments.createError(
          "%s: %s is %s the header of %s, which has %s; name the id column with --column"
              .formatted(
                  location,
                  Arguments.quoteValue(value),
                  negation,
                  expected.location,
                  Arguments.quoteValue(expected.value)));
    }
  }
}
