package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies the response of {@code GET /v1/export}, whose chunked encoding reveals a truncation. */
@Command(name = "export", description = "Write all ids of a result as text or portable Roaring.")
public final class ExportCommand implements Callable<Integer> {
  enum Format {
    TEXT,
    ROARING
  }

  @Parameters(index = "0", paramLabel = "EXPR", description = QueryCommand.EXPRESSION_DESCRIPTION)
  private String expression = "";

  @Option(
      names = "--format",
      paramLabel = "text|roaring",
      description = "Default: roaring for a .roaring output file, otherwise one id per line.")
  private @Nullable Format format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "A file to create or replace once the export is complete. Default: stdout.")
  private @Nullable Path outputFile;

  @Mixin private final RangeOptions rangeOptions = new RangeOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Expression parsed = Expression.parse(expression);
    String target = createRequestTarget(expression);
    OutputFile output = outputFile == null ? null : new OutputFile(outputFile);
    try (var client = new ExportClient(clientOptions)) {
      ExportClient.Export export;
      try {
        export = client.startExport(target);
      } catch (RoostException first) {
        String latest = QueryCommand.prepareSecondAttempt(parsed, first);
        try {
          export = client.startExport(createRequestTarget(latest));
        } catch (RoostException second) {
          throw QueryCommand.selectError(first, second);
        }
      }
      copyBody(export.body(), output);
      System.err.println("versions: " + export.versions());
      if (export.tags() != null) {
        System.err.println("version tags: " + export.tags());
      }
    }
    return 0;
  }

  private static void copyBody(InputStream body, @Nullable OutputFile output) throws IOException {
    try {
      if (output == null) {
        // System.out would hide a full disk or a closed pipe.
        body.transferTo(StandardOutput.STREAM);
      } else {
        output.replaceContent(body);
      }
    } catch (IOException failure) {
      throw new IOException("the export is incomplete: " + failure.getMessage(), failure);
    }
  }

  private String createRequestTarget(String query) {
    IdRange range = rangeOptions.getRange();
    boolean hasRoaringExtension = outputFile != null && outputFile.toString().endsWith(".roaring");
    Format chosen = format != null ? format : hasRoaringExtension ? Format.ROARING : Format.TEXT;
    return "/v1/export?q=%s&format=%s&from=%s&to=%s"
        .formatted(
            URLEncoder.encode(query, StandardCharsets.UTF_8),
            chosen.name().toLowerCase(Locale.ROOT),
            range.from(),
            range.to());
  }
}
