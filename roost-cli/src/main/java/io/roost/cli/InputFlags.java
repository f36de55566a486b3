package io.roost.cli;

import io.roost.writer.input.InputOptions;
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

  @Option(names = "--allow-empty", description = "Accept an input or a result without ids.")
  boolean allowEmpty;

  @Option(
      names = "--dry-run",
      description = "Show the ids added and removed, apply the guards and write nothing.")
  boolean isDryRun;

  InputOptions getInputOptions() {
    return InputOptions.parse(format, column);
  }
}
