package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/** Reads text, CSV and TSV. The first line selects {@link LineReader} or {@link TableReader}. */
final class TextReader {
  private static final String CSV_DELIMITERS = ",;\t|";
  private static final Pattern EXCEL_DELIMITER_LINE = Pattern.compile("sep=[,;\t|]");

  private final String name;
  private final BufferedInputStream input;
  private long lineNumber;

  private TextReader(String name, InputStream input) throws IOException {
    this.name = name;
    this.input = new BufferedInputStream(convertToUtf8(input));
  }

  static Optional<FirstRow> readIds(
      String name,
      InputStream input,
      InputFormat format,
      @Nullable String column,
      IdCollector collector)
      throws IOException {
    return new TextReader(name, input).readRows(format, column, collector);
  }

  private Optional<FirstRow> readRows(
      InputFormat format, @Nullable String column, IdCollector collector) throws IOException {
    String line = readNonBlankLine();
    String candidates =
        format == InputFormat.TSV ? "\t" : format == InputFormat.CSV ? CSV_DELIMITERS : "";
    if (format != InputFormat.TEXT
        && line != null
        && EXCEL_DELIMITER_LINE.matcher(line).matches()) {
      candidates = line.substring(line.length() - 1);
      line = readNonBlankLine();
    }
    if (line == null) {
      return Optional.empty();
    }
    // A quoted field that continues on the next line hides the delimiters that follow it.
    boolean hasOpenQuote = line.chars().filter(character -> character == '"').count() % 2 == 1;
    String delimiters = findDelimiters(line, candidates);
    if (!delimiters.isEmpty() || (hasOpenQuote && !candidates.isEmpty())) {
      input.reset();
      char delimiter =
          chooseDelimiter(line, delimiters.isEmpty() ? candidates : delimiters, column);
      return new TableReader(name, lineNumber, column, collector).readRows(input, delimiter);
    }

    String value = Fields.unquote(line);
    boolean isName = Fields.isColumnName(value) && findDelimiters(line, CSV_DELIMITERS).isEmpty();
    boolean isIndex = column != null && Columns.isIndex(column);
    boolean isNamedHeader = !isIndex && value.equalsIgnoreCase(column);
    if (column != null && !isNamedHeader && (isIndex ? !column.equals("1") : isName)) {
      throw InputErrors.createLineError(
          name, lineNumber, Columns.describeMissing(List.of(value), column));
    }
    if (format == InputFormat.TEXT && isName && !isNamedHeader) {
      throw InputErrors.createLineError(
          name,
          lineNumber,
          Arguments.quoteValue(value) + " is not an id; if it is a header, pass --format csv");
    }
    boolean hasHeader = isName || isNamedHeader;
    if (!hasHeader) {
      input.reset();
    }
    LineReader.readIds(name, input, hasHeader ? lineNumber + 1 : lineNumber, collector);
    return isNamedHeader || format == InputFormat.TEXT
        ? Optional.empty()
        : Optional.of(new FirstRow(name, lineNumber, hasHeader ? value : null));
  }

  /**
   * Returns null at the end of input. Afterwards {@code input.reset()} returns to the line's start.
   */
  private @Nullable String readNonBlankLine() throws IOException {
    var bytes = new ByteArrayOutputStream();
    int next = 0;
    while (next >= 0) {
      lineNumber++;
      bytes.reset();
      input.mark(LineReader.MAX_LINE_LENGTH + 3);
      while ((next = input.read()) >= 0 && next != '\n' && next != '\r') {
        if (bytes.size() == LineReader.MAX_LINE_LENGTH) {
          throw InputErrors.createLineError(
              name,
              lineNumber,
              "the line is longer than %d bytes, but must hold one id or row: %s"
                  .formatted(bytes.size(), Arguments.quoteValue(bytes.toString(UTF_8))));
        }
        bytes.write(next);
      }
      if (next == '\r' && input.read() != '\n') {
        input.reset();
        input.skipNBytes(bytes.size() + 1L);
      }
      String line = bytes.toString(UTF_8);
      if (!Fields.trimSpaces(line).isEmpty()) {
        return line;
      }
    }
    return null;
  }

  /** Returns those of {@code candidates} that occur outside quotes. */
  private static String findDelimiters(String line, String candidates) {
    String unquoted = line.replaceAll("\"[^\"]*(\"|$)", "");
    return candidates
        .chars()
        .filter(candidate -> unquoted.indexOf(candidate) >= 0)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /** Prefers the delimiter that makes {@code column} a field of the header. */
  private char chooseDelimiter(String line, String delimiters, @Nullable String column) {
    if (column != null
        && Columns.isIndex(column)
        && findDelimiters(line, delimiters).length() > 1) {
      throw InputErrors.createLineError(
          name,
          lineNumber,
          "the delimiter could be any of "
              + Arguments.quoteValue(delimiters)
              + "; select the column by name, or start the file with a line such as 'sep=;'");
    }
    return (char)
        delimiters
            .chars()
            .filter(delimiter ->
                Arrays.stream(line.split(Pattern.quote(Character.toString(delimiter)), -1))
                    .anyMatch(field -> Fields.unquote(field).equalsIgnoreCase(column)))
            .findFirst()
            .orElse(delimiters.charAt(0));
  }

  private static InputStream convertToUtf8(InputStream input) throws IOException {
    BOMInputStream content =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    if (!content.hasBOM() || content.hasBOM(ByteOrderMark.UTF_8)) {
      return content;
    }
    return ReaderInputStream.builder()
        .setReader(new InputStreamReader(content, Charset.forName(content.getBOMCharsetName())))
        .setCharset(UTF_8)
        .get();
  }
}
