package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to interpret an input.
 *
 * @param format the format of every part, or null to use each part's extension
 * @param column the id column's name or, in CSV and TSV, its 1-based index; null if there is one
 *     column
 */
public record InputOptions(
    @Nullable InputFormat format, @Nullable String column, TextOptions text) {
  public static final InputOptions DEFAULT = new InputOptions(null, null);

  public InputOptions {
    if (column != null && column.isBlank()) {
      throw Arguments.createError("column must not be blank");
    }
    if (column != null && !Columns.isIndex(column) && Objects.equals(text.hasHeader(), false)) {
      throw Arguments.createError(
          "with --no-header the column must be an index from 1, got "
              + Arguments.quoteValue(column));
    }
  }

  public InputOptions(@Nullable InputFormat format, @Nullable String column) {
    this(format, column, TextOptions.DEFAULT);
  }

  public InputOptions withText(TextOptions text) {
    return new InputOptions(format, column, text);
  }

  public static InputOptions parse(@Nullable String format, @Nullable String column) {
    return new InputOptions(format == null ? null : InputFormat.parse(format), column);
  }

  /** Returns the format of {@code part}, or throws {@code invalid_argument} if it is unknown. */
  public InputFormat getFormat(InputPart part) {
    return format == null ? part.getDefaultFormat() : format;
  }
}
