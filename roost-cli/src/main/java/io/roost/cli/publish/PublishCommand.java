package io.roost.cli.publish;

import io.roost.cli.options.ClientOptions;
import io.roost.cli.options.LoadFlags;
import io.roost.client.RoostClient;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.IdSource;
import io.roost.writer.LoadRequest;
import io.roost.writer.QueryLoad;
import io.roost.writer.SegmentChange;
import io.roost.writer.SegmentLoader;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.InputResolver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Publish a version of a segment from files or a query.")
final class PublishCommand extends LoadCommand {
  private static final int MAX_SOURCE_NAMES = 10;

  @Parameters(index = "0", paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Parameters(
      index = "1..*",
      paramLabel = "INPUT",
      description = "A file, a directory of parts, an s3:// object or prefix, or - for stdin.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--add",
      paramLabel = "INPUT",
      description = "Add these ids. Without --base and --remove, the load never conflicts.")
  List<String> addedInputs = new ArrayList<>();

  @Option(
      names = "--remove",
      paramLabel = "INPUT",
      description = "Publish the base version minus these ids. Applied after --add.")
  List<String> removedInputs = new ArrayList<>();

  @Option(
      names = "--from-query",
      paramLabel = "EXPR",
      description = "Publish a query's result, which a reader computes.")
  @Nullable String query;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Refuse the load unless it has exactly N ids, including duplicates.")
  @Nullable Long expectedRowCount;

  @Option(
      names = "--allow-removals",
      description =
          "Let a replacement drop ids although the segment has had additions, which the input may predate.")
  boolean allowRemovals;

  @Mixin LoadFlags loadFlags = new LoadFlags();
  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Override
  protected int executeCommand(ObjectStore store) {
    SegmentNames.checkName(segment);
    boolean isUpdate = !addedInputs.isEmpty() || !removedInputs.isEmpty();
    if (Collections.frequency(List.of(!inputs.isEmpty(), isUpdate, query != null), true) != 1) {
      throw Arguments.createError(
          "pass exactly one of: INPUT..., --add INPUT and/or --remove INPUT, --from-query EXPR");
    }
    try (var progress = new ProgressLine("rows read");
        var publisher = new Publisher(store)) {
      var loader = new SegmentLoader(publisher, progress::addCount);
      if (query != null) {
        try (RoostClient client = clientOptions.connect()) {
          executeLoad(
              loader,
              QueryLoad.createRequest(
                  store,
                  publisher,
                  client,
                  segment,
                  query,
                  QueryLoad.resolveLoadId(
                      publisher, segment, query, parseAsOf(), createLoadOptions("query")),
                  expectedRowCount),
              progress);
        }
      } else {
        try (var resolver =
            new InputResolver(
                storeOptions.getLocation(),
                !inputFlags.skipsJobCheck && expectedRowCount == null)) {
          executeLoad(loader, createFileRequest(publisher, resolver), progress);
        }
      }
    }
    return 0;
  }

  private LoadRequest createFileRequest(Publisher publisher, InputResolver resolver) {
    List<String> names = new ArrayList<>(inputs);
    addedInputs.forEach(input -> names.add("--add " + input));
    removedInputs.forEach(input -> names.add("--remove " + input));
    String source =
        names.size() <= MAX_SOURCE_NAMES
            ? String.join(" ", names)
            : names.getFirst() + " and " + (names.size() - 1) + " more inputs";
    LoadOptions options = createLoadOptions(source);
    // The listing of an input's parts fixes its content, so it must follow the start.
    if (!inputs.isEmpty() || !removedInputs.isEmpty()) {
      options =
          removedInputs.isEmpty() || parseAsOf() != null
              ? publisher.startLoad(segment, options)
              : publisher.startRemoval(segment, options);
    }
    IdSource replacement = resolveSource(resolver, inputs);
    SegmentChange change =
        replacement != null
            ? new SegmentChange.Replace(replacement)
            : new SegmentChange.Update(
                resolveSource(resolver, addedInputs), resolveSource(resolver, removedInputs));
    return new LoadRequest(segment, change, options, expectedRowCount);
  }

  private @Nullable IdSource resolveSource(InputResolver resolver, List<String> arguments) {
    if (arguments.isEmpty()) {
      return null;
    }
    IdSource source = IdSource.of(resolver.resolveInputs(arguments), inputFlags.getInputOptions());
    return listener -> checkEachInput(source.readIds(listener));
  }

  /** The loader's guards see only the total of several inputs. */
  private InputIds checkEachInput(InputIds content) {
    int inputCount = inputs.size() + addedInputs.size() + removedInputs.size();
    if (inputCount > 1 && !inputFlags.allowEmpty && !content.emptyInputNames().isEmpty()) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the input %s has no ids; use --allow-empty to accept that, or pass the parts of one export as their directory"
              .formatted(content.emptyInputNames().getFirst()));
    }
    return content;
  }

  private LoadOptions createLoadOptions(String source) {
    LoadOptions options = loadFlags.createLoadOptions(source);
    return (inputFlags.isDryRun ? options.withDryRun() : options)
        .withAllowEmpty(inputFlags.allowEmpty)
        .withAllowRemovals(allowRemovals);
  }
}
