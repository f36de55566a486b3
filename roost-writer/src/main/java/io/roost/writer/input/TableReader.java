package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the id column of one CSV or TSV part that has several columns. */
final class TableReader {
  private static final int MAX_FIELD_LENGTH = 1 << 20;

  /**
   * Appended to the input as a last line. FastCSV accepts a quote that is never closed, and returns
   * all later rows as one field. The sentinel is then not a record of its own.
   */
  private static final String SENTINEL = UUID.randomUUID().toString();

  private final String name;
  private final @Nullable String column;
  private final IdCollector collector;
  private final int[] ids = new int[IdSetBuilder.BATCH_SIZE];

  /** The line at which the general parser starts. */
  private long firstLineNumber;

  private int idCount;
  private int columnIndex;
  private int columnCount;
  private long lineNumber;
  private @Nullable FirstRow firstRow;

  TableReader(String name, long firstLineNumber, @Nullable String column, IdCollector collector) {
    this.name = name;
    this.firstLineNumber = firstLineNumber;
    this.column = column;
    this.collector = collector;
  }

  Optional<FirstRow> readRows(InputStream input, char delimiter) throws IOException {
    var scanner = new PlainRowScanner(input, delimiter);
    if (column != null) {
      scanPlainRows(scanner, delimiter);
    }
    parseRows(scanner.getRemainingInput(), delimiter);
    return Optional.ofNullable(firstRow);
  }

  private void scanPlainRows(PlainRowScanner scanner, char delimiter) throws IOException {
    InputStream row = scanner.readRow();
    if (row == null) {
      return;
    }
    parseRows(row, delimiter);
    firstLineNumber++;
    for (int count = ids.length; count == ids.length; firstLineNumber += count) {
      count = scanner.readIds(ids, columnIndex, columnCount);
      collector.addIds(ids, count);
    }
  }

  private void parseRows(InputStream input, char delimiter) throws IOException {
    var terminated =
        new SequenceInputStream(
            input, new ByteArrayInputStream(("\n" + SENTINEL + "\n").getBytes(UTF_8)));
    CsvRecord previous = null;
    try (CsvReader<CsvRecord> records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .trimWhitespacesAroundQuotes(true)
            .skipEmptyLines(false)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_FIELD_LENGTH)
            .ofCsvRecord(terminated, UTF_8)) {
      for (CsvRecord record : records) {
        previous = record;
        lineNumber = firstLineNumber - 1 + record.getStartingLineNumber();
        try {
          readRow(record.getFields());
        } catch (RoostException error) {
          throw InputErrors.createLineError(name, lineNumber, error.getMessage());
        }
        if (idCount == ids.length) {
          collector.addIds(ids, idCount);
          idCount = 0;
        }
      }
    } catch (CsvParseException failure) {
      throw InputErrors.createLineError(
          name,
          previous == null
              ? firstLineNumber
              : lineNumber + (String.join(",", previous.getFields()) + ",").lines().count(),
          "the row has a misplaced quote or an oversized field (%s)"
              .formatted(Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
    }
    if (previous == null || !isSentinel(previous.getFields())) {
      throw InputErrors.createLineError(
          name, lineNumber, "a quote in or after this row is never closed");
    }
    collector.addIds(ids, idCount);
    idCount = 0;
  }

  private void readRow(List<String> fields) {
    if (isSentinel(fields)) {
      return;
    }
    if (fields.getLast().contains(SENTINEL)) {
      throw Arguments.createError("a quote is never closed");
    }
    int valueCount = countValues(fields);
    if (valueCount == 0 || (columnCount == 0 && readHeader(fields))) {
      return;
    }
    if (fields.size() != columnCount) {
      throw Arguments.createError(
          "the row has %d fields, but the first row has %d".formatted(fields.size(), columnCount));
    }
    if (column == null && valueCount > 1) {
      throw Arguments.createError(Columns.describeAmbiguous(fields));
    }
    int id = Fields.parseId(Fields.trimSpaces(fields.get(columnIndex)));
    ids[idCount++] = id;
  }

  /** Selects the id column from the first row, and returns whether that row is a header. */
  private boolean readHeader(List<String> fields) {
    List<String> names = fields.stream().map(Fields::trimSpaces).toList();
    columnCount = names.size();
    if (column == null && countValues(names) == 1) {
      // A spreadsheet also saves the empty columns beside the data.
      while (names.get(columnIndex).isEmpty()) {
        columnIndex++;
      }
    } else if (column != null && Columns.isIndex(column)) {
      columnIndex = (int) Arguments.parseDecimal("a numeric column", column, 1, columnCount) - 1;
    } else {
      columnIndex = Columns.findColumn(names, column);
      return true;
    }
    String value = names.get(columnIndex);
    boolean isHeader =
        !value.isEmpty()
            && names.stream().allMatch(field -> field.isEmpty() || Fields.isColumnName(field));
    firstRow = new FirstRow(name, lineNumber, isHeader ? value : null);
    return isHeader;
  }

  private static boolean isSentinel(List<String> fields) {
    return fields.size() == 1 && fields.getFirst().equals(SENTINEL);
  }

  private static int countValues(List<String> fields) {
    int valueCount = 0;
    for (String field : fields) {
      valueCount += Fields.trimSpaces(field).isEmpty() ? 0 : 1;
    }
    return valueCount;
  }
}
