package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.writer.input.RowBuffer.Row;
import io.roost.writer.input.TableLayout.OtherColumns;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consumes the lines above the first id of a text part, and derives the part's layout. */
final class HeaderReader {
  /** An id after a byte order mark that was decoded with another character set, or replaced. */
  private static final Pattern PREFIXED_ID =
      Pattern.compile(
          "(i>>|[?\\P{ASCII}]){0,12}([?ª]|[\\P{L}&&\\P{ASCII}])\\P{ASCII}?\"?\\d[\\d.]*\"?");

  private static final int MAX_TITLE_LINE_COUNT = 50;
  private static final Pattern EXCEL_DELIMITER_LINE = Pattern.compile("(?i)\"?sep=([,;\t|])\"?");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*(\"|$)");

  private static final String AMBIGUOUS_ROW_END =
      "a line break could end the row or be part of a field; "
          + TableReader.QUOTING_HINT
          + ". If a field of the first row has a CR by itself, add a header row";

  private final RowBuffer rows;
  private final InputFormat format;
  private final @Nullable String column;
  private final TextOptions options;
  private final Consumer<FirstRow> firstRowConsumer;

  /** Set by an option or by a line such as {@code sep=;}. */
  private @Nullable Character declaredDelimiter;

  private @Nullable List<AlternativeReading> alternativeReadings;

  HeaderReader(
      RowBuffer rows,
      InputFormat format,
      InputOptions options,
      Consumer<FirstRow> firstRowConsumer) {
    this.rows = rows;
    this.format = format;
    this.column = options.column();
    this.options = options.text();
    this.firstRowConsumer = firstRowConsumer;
    declaredDelimiter = options.text().delimiter();
  }

  /** Returns null if the part has no rows. */
  @Nullable TableLayout readLayout() throws IOException {
    for (long count = 0; count < options.skipLineCount() && rows.hasByte(0); count++) {
      rows.consumeLines(0);
    }
    for (; rows.hasByte(0); rows.consumeLines(0)) {
      String line = rows.peekLine(0);
      checkLineLength(line);
      Matcher declaration = EXCEL_DELIMITER_LINE.matcher(line);
      if (declaration.matches()) {
        if (declaredDelimiter == null) {
          declaredDelimiter = line.charAt(declaration.start(1));
        }
      } else if (!Fields.trimSpaces(line).isEmpty()) {
        if (options.listQuotings().contains(Quoting.ESCAPED)) {
          rows.detectLiteralReturns();
        }
        String delimiters = findDelimiters(line);
        Row row = peekRow(0, delimiters);
        if (row.fields().size() == 1 || row.countValues() > 0) {
          TableLayout named =
              column == null || Columns.isIndex(column) ? null : findNamedHeader(column);
          return named == null ? readFirstRow(row, delimiters) : named;
        }
      }
      checkBlankLine(line);
    }
    return null;
  }

  /** Only a table's row may exceed the limit of a line with one id. */
  private void checkLineLength(String line) throws IOException {
    int length = rows.findLineEnd(0);
    boolean isTable =
        length > LineReader.MAX_LINE_LENGTH
            && column != null
            && (Fields.hasOpenQuote(line)
                || !Fields.filterContained(
                        line, Fields.DELIMITERS + Objects.toString(declaredDelimiter, ""))
                    .isEmpty());
    int maxLength = isTable ? RowBuffer.MAX_ROW_LENGTH - 1 : LineReader.MAX_LINE_LENGTH;
    if (length > maxLength) {
      throw rows.createError(
          0,
          "the line is longer than %d bytes, but must hold one %s: %s"
              .formatted(
                  maxLength,
                  isTable ? "row" : "id, or a row with --column",
                  Arguments.quoteValue(line)));
    }
  }

  /** Returns the delimiter of a part whose first row has one field. */
  private char selectImpliedDelimiter() {
    if (declaredDelimiter != null) {
      return declaredDelimiter;
    }
    return column != null && (format != InputFormat.CSV || Columns.isIndex(column)) ? '\t' : ',';
  }

  /** Returns the other ways to read the table, positioned at its first row that is no header. */
  List<AlternativeReading> listAlternativeReadings(TableLayout layout) {
    if (alternativeReadings == null) {
      alternativeReadings =
          options.listAlternativeQuotings().stream()
              .filter(_ -> layout.columnCount() > 1)
              .map(quoting -> new AlternativeReading(layout, quoting, options.quoting() != null))
              .toList();
    }
    return alternativeReadings;
  }

  /** Throws if {@code line} could be the empty fields before a CR within MySQL's first row. */
  private void checkBlankLine(String line) throws IOException {
    String delimiters =
        Fields.filterContained(line, Fields.DELIMITERS + Objects.toString(declaredDelimiter, ""));
    if (delimiters.isEmpty()
        || column == null
        || !Columns.isIndex(column)
        || rows.isLineFeed(rows.findLineEnd(0))) {
      return;
    }
    char delimiter = delimiters.charAt(0);
    if (hasEscapedRows(delimiter, (int) Fields.findId(column) - 1)) {
      throw rows.createError(0, AMBIGUOUS_ROW_END);
    }
  }

  /** Searches the first lines for a field {@code name}, which also identifies the delimiter. */
  private @Nullable TableLayout findNamedHeader(String name) throws IOException {
    String candidates =
        declaredDelimiter != null
            ? declaredDelimiter.toString()
            : (format == InputFormat.CSV ? "" : "\t") + Fields.DELIMITERS;
    int offset = 0;
    for (int count = 0; count <= MAX_TITLE_LINE_COUNT && rows.hasByte(offset); count++) {
      for (Quoting quoting : options.listQuotings()) {
        for (int index = 0; index < candidates.length(); index++) {
          Row row = rows.peekRow(offset, candidates.charAt(index), quoting, Integer.MAX_VALUE);
          if (row != null && row.fields().size() > 1 && hasName(row, name)) {
            return readNamedHeader(offset, row, candidates.charAt(index));
          }
        }
      }
      Row line = peekRow(offset, "");
      if (hasName(line, name)) {
        return readNamedHeader(offset, line, candidates.charAt(0));
      }
      offset = rows.findNextLine(offset);
    }
    return null;
  }

  private TableLayout readNamedHeader(int offset, Row header, char delimiter) throws IOException {
    var layout =
        new TableLayout(
            delimiter,
            findColumn(offset, decodeNames(header)),
            header.fields().size(),
            new Header(header.fields(), rows.getLineNumber(offset), true),
            OtherColumns.ANY);
    int rowOffset = findLineWithId(offset, delimiter + Fields.DELIMITERS);
    if (rowOffset >= 0) {
      throw rows.createError(
          rowOffset,
          "the line is above the header but has an id; if it is a title, pass --skip-lines "
              + (rows.getLineNumber(offset) - 1));
    }
    consumeHeader(offset, header, layout);
    return layout;
  }

  /**
   * Returns the offset of the first line before {@code end} with an id in any field, or -1. It may
   * belong to another export, with other columns and another delimiter.
   */
  private int findLineWithId(int end, String delimiters) throws IOException {
    for (int offset = 0; offset < end; offset = rows.findNextLine(offset)) {
      for (int index = 0; index < delimiters.length(); index++) {
        char delimiter = delimiters.charAt(index);
        Row row =
            rows.peekRow(offset, delimiter, options.listQuotings().getFirst(), Integer.MAX_VALUE);
        if (row == null || row.end() > rows.findLineEnd(offset)) {
          row = rows.peekRow(offset, delimiter, Quoting.NONE, Integer.MAX_VALUE);
        }
        if (row != null && row.fields().stream().anyMatch(Fields::isId)) {
          return offset;
        }
      }
    }
    return -1;
  }

  /** Handles a first row that no column name identifies as a header. */
  private TableLayout readFirstRow(Row row, String delimiters) throws IOException {
    if (delimiters.length() > 1 && column != null && Columns.isIndex(column)) {
      throw rows.createError(
          0,
          "the delimiter could be any of %s; select it with --delimiter"
              .formatted(Arguments.quoteValue(delimiters)));
    }
    List<String> fields = row.fields();
    int columnIndex = selectColumn(row);
    String value = fields.get(columnIndex);
    int nextOffset = findNextRow(row, delimiters);
    if (!Fields.isId(value) && !Fields.isIdName(value)) {
      checkSecondRow(nextOffset, delimiters, columnIndex);
    }
    Boolean declaredHeader = options.hasHeader();
    boolean isHeader = declaredHeader == null ? inferHeader(row, value) : declaredHeader;
    if (!isHeader && value.contains(" ")) {
      throw rows.createError(
          0, Fields.describeInvalidLine(value) + "; if the line is a title, pass --skip-lines N");
    }
    if (!isHeader && !delimiters.isEmpty()) {
      checkRowEnd(row, nextOffset, delimiters.charAt(0), columnIndex);
    }
    boolean isConfirmed = declaredHeader != null || Fields.isIdName(value);
    OtherColumns unselected =
        Columns.isIdBesideIndex(fields)
                && !peekRow(nextOffset, delimiters).fields().getFirst().isEmpty()
            ? OtherColumns.ROW_INDEX
            : OtherColumns.EMPTY;
    var layout =
        new TableLayout(
            delimiters.isEmpty() ? selectImpliedDelimiter() : delimiters.charAt(0),
            columnIndex,
            fields.size(),
            isHeader ? new Header(fields, rows.getLineNumber(0), isConfirmed) : null,
            column == null ? unselected : OtherColumns.ANY);

    boolean isIdList =
        declaredHeader == null
            && !rows.hasByte(nextOffset)
            && row.countValues() > 1
            && fields.stream().allMatch(field -> field.isEmpty() || Fields.isId(field));
    firstRowConsumer.accept(
        new FirstRow(
            rows.getName() + ", line " + rows.getLineNumber(0),
            isHeader ? FirstRow.Kind.HEADER : isIdList ? FirstRow.Kind.ID_LIST : FirstRow.Kind.DATA,
            value));
    if (isHeader) {
      consumeHeader(0, row, layout);
    }
    return layout;
  }

  /**
   * Throws if MySQL's convention ends the first row earlier, or later with another id or field
   * count. {@code nextOffset} is that of the next row with a value.
   */
  private void checkRowEnd(Row row, int nextOffset, char delimiter, int columnIndex)
      throws IOException {
    Row escaped = rows.peekEscapedRow(0, delimiter);
    if (escaped == null || escaped.end() == row.end()) {
      return;
    }
    if (!hasEscapedRows(delimiter, columnIndex)) {
      if (options.quoting() == null) {
        rows.disableLiteralReturns();
      }
      return;
    }
    Row remainder = escaped.end() < nextOffset ? rows.peekEscapedRow(row.end(), delimiter) : null;
    boolean hasBlankRemainder = remainder != null && remainder.fields().size() == 1;
    boolean isEquivalent =
        escaped.end() > row.end()
            && (escaped.fields().size() == row.fields().size() || hasBlankRemainder)
            && Fields.findId(escaped.fields().get(columnIndex))
                == Fields.findId(row.fields().get(columnIndex));
    if (!isEquivalent) {
      throw rows.createError(0, AMBIGUOUS_ROW_END);
    }
  }

  /** Returns whether the first two rows, or the only one, are valid in MySQL's convention. */
  private boolean hasEscapedRows(char delimiter, int columnIndex) throws IOException {
    Row first = rows.peekEscapedRow(0, delimiter);
    if (!options.listQuotings().contains(Quoting.ESCAPED)
        || first == null
        || !hasId(first, columnIndex)) {
      return false;
    }
    int offset = rows.findNextLine(first.end());
    if (!rows.hasByte(offset)) {
      return true;
    }
    Row second = rows.peekEscapedRow(offset, delimiter);
    return second != null
        && second.fields().size() == first.fields().size()
        && hasId(second, columnIndex);
  }

  private static boolean hasId(Row row, int columnIndex) {
    return columnIndex >= 0
        && columnIndex < row.fields().size()
        && Fields.isId(row.fields().get(columnIndex));
  }

  private int selectColumn(Row row) {
    List<String> fields = row.fields();
    if (column == null && row.countValues() == 1) {
      // A spreadsheet also saves the empty columns beside the data.
      return (int) fields.stream().takeWhile(String::isEmpty).count();
    }
    if (column == null && Columns.isIdBesideIndex(fields)) {
      return 1;
    }
    if (column != null && Columns.isIndex(column)) {
      long number = Fields.findId(column);
      if (number < 1 || number > fields.size()) {
        throw rows.createError(
            0,
            "%s; a number is an index from 1 to %d; if the line is a title, pass --skip-lines N"
                .formatted(Columns.describeMissing(fields, column), fields.size()));
      }
      return (int) number - 1;
    }
    // A part with one column needs no header, even if the column is named. A declared header must
    // have that name.
    return fields.size() == 1
            && !Fields.isColumnName(fields.getFirst())
            && !Objects.equals(options.hasHeader(), true)
        ? 0
        : findColumn(0, fields);
  }

  private int findColumn(int offset, List<String> names) {
    try {
      return Columns.findColumn(names, column);
    } catch (RoostException error) {
      boolean isOnlyColumn = names.size() == 1 && Objects.equals(options.hasHeader(), true);
      throw rows.createError(
          offset,
          error.getMessage()
              + (isOnlyColumn ? "; if that line is the header, pass the index 1 as --column" : ""));
    }
  }

  /** Decides whether {@code row}, with {@code value} in the id column, is a header, or throws. */
  private boolean inferHeader(Row row, String value) throws IOException {
    boolean isPlainText = format == InputFormat.TEXT && row.fields().size() == 1;
    if (!isPlainText && hasDefaultPandasNames(row.fields(), value)) {
      throw rows.createError(
          0,
          "%s could be data or pandas' default header; pass --no-header or --header%s"
              .formatted(
                  Arguments.quoteValue(rows.peekLine(0)),
                  row.fields().size() > 1 ? ", and give --column an index from 1" : ""));
    }
    // By itself, ID is also the code of a country and of a language.
    Optional<String> idName =
        row.fields().stream()
            .filter(field -> Fields.isIdName(field) && field.length() > 2)
            .findFirst();
    if ((Fields.isId(value) || value.isEmpty()) && idName.isPresent()) {
      throw rows.createError(
          0,
          "%s suggests a header, but %s could be data; pass --header or --no-header"
              .formatted(Arguments.quoteValue(idName.get()), Arguments.quoteValue(value)));
    }
    if (!Fields.isColumnName(value)
        || (row.fields().size() == 1
            && !filterUnquoted(rows.peekLine(0), Fields.DELIMITERS).isEmpty())) {
      return false;
    }
    boolean needsIdName =
        row.countValues() > 1 || (format == InputFormat.TEXT && declaredDelimiter == null);
    if (isPlainText
        || PREFIXED_ID.matcher(value).matches()
        || (needsIdName && !Fields.isIdName(value))) {
      throw rows.createError(
          0, Arguments.quoteValue(value) + " is not an id; if it is a header, pass --header");
    }
    return true;
  }

  /** Reports a title above a header as such, and not as an invalid id. */
  private void checkSecondRow(int offset, String delimiters, int columnIndex) throws IOException {
    List<String> fields = peekRow(offset, delimiters).fields();
    String value = columnIndex < fields.size() ? fields.get(columnIndex) : "";
    String name =
        value.isEmpty() ? fields.stream().filter(Fields::isIdName).findFirst().orElse("") : value;
    if (Fields.isColumnName(name)) {
      throw rows.createError(
          offset,
          "%s is not an id; if it is a header below the title %s, name the id column with --column"
              .formatted(Arguments.quoteValue(name), Arguments.quoteValue(rows.peekLine(0))));
    }
  }

  private void consumeHeader(int offset, Row header, TableLayout layout) throws IOException {
    if (options.quoting() == null) {
      layout.checkSpannedLines(rows, header.end(), Fields.NO_ID);
    }
    boolean isNamed = column != null && !Columns.isIndex(column);
    for (AlternativeReading reading : listAlternativeReadings(layout)) {
      reading.readHeader(
          rows, offset, header.end(), isNamed ? header.fields().get(layout.columnIndex()) : null);
    }
    rows.consumeLines(header.end());
  }

  /** Returns the offset of the next row with a value, or of the end of input. */
  private int findNextRow(Row row, String delimiters) throws IOException {
    int offset = rows.findNextLine(row.end());
    while (rows.hasByte(offset) && peekRow(offset, delimiters).countValues() == 0) {
      offset = rows.findNextLine(offset);
    }
    return offset;
  }

  /** Splits at the first of {@code delimiters}. Without one, the line is a single field. */
  private Row peekRow(int offset, String delimiters) throws IOException {
    if (delimiters.isEmpty()) {
      return new Row(List.of(Fields.unquote(rows.peekLine(offset))), rows.findLineEnd(offset));
    }
    for (Quoting quoting : options.listQuotings()) {
      Row row = rows.peekRow(offset, delimiters.charAt(0), quoting, Integer.MAX_VALUE);
      if (row != null) {
        return row;
      }
    }
    throw rows.createError(offset, RowBuffer.MALFORMED_ROW);
  }

  /** Returns the delimiters that the format allows and the first row, {@code line}, contains. */
  private String findDelimiters(String line) throws IOException {
    String candidates =
        declaredDelimiter != null
            ? declaredDelimiter.toString()
            : format == InputFormat.CSV ? Fields.DELIMITERS : "\t";
    // A tab around an id is padding, unless a column option makes it the end of an empty field.
    boolean isPlainText = format == InputFormat.TEXT && declaredDelimiter == null && column == null;
    String unquoted = filterUnquoted(isPlainText ? Fields.trimSpaces(line) : line, candidates);
    if (!unquoted.isEmpty()
        || (!Fields.hasOpenQuote(line) && options.listQuotings().getFirst().hasQuotes())) {
      return unquoted;
    }
    // A literal quote, or a field that continues on the next line, hides the delimiters after it.
    var delimiters = new StringBuilder();
    for (int index = 0; index < candidates.length(); index++) {
      for (Quoting quoting : options.listQuotings()) {
        Row row = rows.peekRow(0, candidates.charAt(index), quoting, 2);
        if (row != null && row.fields().size() > 1) {
          delimiters.append(candidates.charAt(index));
          break;
        }
      }
    }
    return delimiters.toString();
  }

  /** Returns those of {@code candidates} that occur outside quotes. */
  private static String filterUnquoted(String line, String candidates) {
    return Fields.filterContained(QUOTED_TEXT.matcher(line).replaceAll(""), candidates);
  }

  private static boolean hasName(Row row, String name) {
    return decodeNames(row).stream().anyMatch(name::equalsIgnoreCase);
  }

  private static List<String> decodeNames(Row header) {
    return header.fields().stream().map(field -> field.replace("\"\"", "\"")).toList();
  }

  /**
   * pandas numbers unnamed columns from 0. Its index, and columns that were added later, may stand
   * beside them with any name.
   */
  private static boolean hasDefaultPandasNames(List<String> fields, String idField) {
    if (idField.equals("0")) {
      return true;
    }
    List<String> names =
        fields.stream()
            .filter(name ->
                !Columns.isIndexName(name) && !(Fields.isId(idField) && Fields.isColumnName(name)))
            .toList();
    return !names.isEmpty()
        && names.equals(IntStream.range(0, names.size()).mapToObj(Integer::toString).toList());
  }
}
