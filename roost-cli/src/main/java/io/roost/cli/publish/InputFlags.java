package io.roost.cli.publish;

import io.roost.writer.input.InputOptions;
import io.roost.writer.input.TextOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of the commands that read input files. */
final class InputFlags {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "text, csv, tsv, parquet or roaring. Default: by extension, and text for '-'.")
  private @Nullable String format;

  @Option(
      names = "--column",
      paramLabel = "NAME",
      description = "The id column, if there are several. In CSV and TSV also an index from 1.")
  private @Nullable String column;

  @Option(
      names = "--header",
      negatable = true,
      description =
          "Whether the first row of every part is a header. Default: inferred, unless ambiguous.")
  private @Nullable Boolean hasHeader;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "The field delimiter: a character, 'tab' or a code such as '\\x01'.")
  private @Nullable String delimiter;

  @Option(
      names = "--quoting",
      paramLabel = "QUOTING",
      description =
          "standard (RFC 4180), backslash, none or escaped. Default: any, unless they disagree.")
  private @Nullable String quoting;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "Discard the first N lines of every text, CSV or TSV part.")
  private long skipLineCount;

  @Option(names = "--no-totals", description = "Read a row that looks like a total as data.")
  private boolean hasNoTotals;

  @Option(
      names = "--skip-job-check",
      description = "Accept Spark's parts without a current _SUCCESS, or from several jobs.")
  boolean skipsJobCheck;

  @Option(names = "--allow-empty", description = "Accept an input or a result without ids.")
  boolean allowEmpty;

  @Option(
      names = "--dry-run",
      description = "Show the ids added and removed, apply the guards and write nothing.")
  boolean isDryRun;

  InputOptions getInputOptions() {
    return InputOptions.parse(format, column)
        .withText(
            TextOptions.parse(hasHeader, delimiter, quoting, skipLineCount)
                .withNoTotals(hasNoTotals));
  }
}
