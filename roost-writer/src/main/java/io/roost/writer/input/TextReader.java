package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.function.Consumer;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads text, CSV and TSV. The number of columns selects {@link LineReader} or {@link TableReader}.
 */
final class TextReader {
  private TextReader() {}

  /** Returns null if the part has no rows. */
  static @Nullable PartSchema readIds(
      InputPart part,
      InputStream content,
      InputOptions options,
      IdCollector collector,
      Consumer<FirstRow> firstRowConsumer)
      throws IOException {
    var rows = new RowBuffer(part.getName(), convertToUtf8(content));
    if (part instanceof StreamPart stream
        && stream.isFormData()
        && rows.hasByte(0)
        && !rows.hasByte(rows.findLineEnd(0))) {
      throw rows.createError(
          0,
          "the body is form data without a line break, as `curl -d` sends after joining all lines;"
              + " use `curl -T FILE`, end the line with a line break, or send Content-Type: text/plain");
    }
    var headerReader = new HeaderReader(rows, options.getFormat(part), options, firstRowConsumer);
    TableLayout layout = headerReader.readLayout();
    if (layout == null) {
      return null;
    }
    if (layout.columnCount() == 1) {
      // Totals come from spreadsheets, not from plain lists or the parts of a job's export.
      boolean canHaveTotal =
          !options.text().hasNoTotals()
              && options.getFormat(part) != InputFormat.TEXT
              && !InputReader.GENERATED_PART_PATH.matcher(part.getName()).matches();
      LineReader.readIds(rows, layout, canHaveTotal, collector);
    } else {
      new TableReader(
              layout, options.text(), headerReader.listAlternativeReadings(layout), collector)
          .readRows(rows);
    }
    Header header = layout.header();
    return new PartSchema(
        part.getName(),
        options.getFormat(part),
        layout.columnCount(),
        header == null ? null : header.fields());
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
