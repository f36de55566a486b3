package io.roost.cli.publish;

import io.roost.cli.options.LaunchTime;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.writer.IdSource;
import io.roost.writer.LoadRequest;
import io.roost.writer.SegmentChange;
import io.roost.writer.SegmentLoader;
import io.roost.writer.input.InputFormat;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputResolver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "publish-all",
    description = "Publish each file of a directory as the segment named by its stem, in parallel.")
final class PublishAllCommand extends LoadCommand {
  private static final String ALL_SEGMENTS = "*";

  @Parameters(
      index = "0",
      paramLabel = "DIRECTORY",
      description = "One file, or one subdirectory of parts, per segment.")
  String directory = "";

  @Option(names = "--add", description = "Add each file's ids to its segment, which must exist.")
  boolean isAddition;

  @Option(
      names = "--allow-removals",
      paramLabel = "NAME[@N]",
      arity = "0..1",
      split = ",",
      fallbackValue = ALL_SEGMENTS,
      description =
          "Let these segments, or all without a NAME, drop ids although they have had additions. With --load-id they need N, their start version.")
  List<String> removalSegments = new ArrayList<>();

  @Option(
      names = "--extension",
      paramLabel = "SUFFIX",
      split = ",",
      description = "A last suffix of file names that is not part of the segment's name.")
  List<String> extensions = new ArrayList<>();

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description =
          "Makes the command safe to repeat: segments that ID has published keep their version.")
  @Nullable String loadId;

  @Option(
      names = "--override-policy",
      description = "Skip each segment's limit on removed ids. The history records the override.")
  boolean overridePolicy;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "The largest number of concurrent loads. Default: ${DEFAULT-VALUE}.")
  int parallelism = 384;

  private final long arrivalNanos = LaunchTime.readNanos();
  private final Queue<RoostException> errors = new ConcurrentLinkedQueue<>();
  private final AtomicInteger successCount = new AtomicInteger();
  private volatile boolean hasStoreFailed;

  @Override
  protected int executeCommand(ObjectStore store) {
    Arguments.checkRange("--parallelism", parallelism, 1, 512);
    if (isAddition && !removalSegments.isEmpty()) {
      throw Arguments.createError("pass only one of --add and --allow-removals");
    }
    List<LoadRequest> requests = createRequests();
    try (var progress =
            new ProgressLine(String.format(Locale.ROOT, "of %,d segments", requests.size()));
        var publisher = new Publisher(store)) {
      var loader = new SegmentLoader(publisher, _ -> {});
      forEachLoad(
          isAddition ? requests : startLoads(publisher, requests, progress),
          progress,
          request -> {
            executeLoad(loader, request, progress);
            successCount.incrementAndGet();
            progress.addCount(1);
          });
    }
    if (errors.isEmpty()) {
      return 0;
    }
    // An unknown outcome takes precedence, because it needs a retry with the same load id.
    Set<ErrorCode> codes = errors.stream().map(RoostException::getCode).collect(Collectors.toSet());
    throw new RoostException(
        codes.contains(ErrorCode.OUTCOME_UNKNOWN)
            ? ErrorCode.OUTCOME_UNKNOWN
            : Collections.max(codes),
        "%d of %d segments failed, %d succeeded and %d were not attempted"
            .formatted(
                errors.size(),
                requests.size(),
                successCount.get(),
                requests.size() - errors.size() - successCount.get()));
  }

  /**
   * Fixes every start version before the first load. A version that is published during this run,
   * or before a second run of its load id, then causes a conflict.
   */
  private List<LoadRequest> startLoads(
      Publisher publisher, List<LoadRequest> requests, ProgressLine progress) {
    Map<String, LoadRequest> started = new ConcurrentHashMap<>();
    forEachLoad(
        requests,
        progress,
        request ->
            started.put(
                request.segment(),
                request.withOptions(publisher.startLoad(request.segment(), request.options()))));
    return requests.stream()
        .flatMap(request -> Stream.ofNullable(started.get(request.segment())))
        .toList();
  }

  private void forEachLoad(
      List<LoadRequest> requests, ProgressLine progress, Consumer<LoadRequest> step) {
    StorageEnvironment.SYSTEM.forEachInParallel(
        requests, parallelism, request -> attemptStep(step, request, progress));
  }

  private void attemptStep(Consumer<LoadRequest> step, LoadRequest request, ProgressLine progress) {
    if (hasStoreFailed) {
      return;
    }
    try {
      step.accept(request);
    } catch (RoostException error) {
      errors.add(error);
      if (error instanceof StoreException || error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        hasStoreFailed = true;
      }
      progress.printAbove(() ->
          printMessage(
              "roost: %s: %s: %s"
                  .formatted(
                      request.segment(), error.getCode().getWireName(), error.getMessage())));
      progress.addCount(1);
    }
  }

  /** Validates every name and extension before anything is published. */
  private List<LoadRequest> createRequests() {
    if (directory.startsWith("s3://")) {
      throw Arguments.createError(
          "DIRECTORY must be a local directory, got %s; download it, or run `roost publish` for each segment"
              .formatted(Arguments.quoteValue(directory)));
    }
    List<Path> paths =
        directory.isEmpty() ? List.of() : InputResolver.listDataEntries(Path.of(directory));
    if (paths.isEmpty()) {
      throw Arguments.createError(
          "DIRECTORY " + Arguments.quoteValue(directory) + " has no input files");
    }
    InputOptions inputOptions = inputFlags.getInputOptions();
    Map<String, @Nullable Long> removalStarts = new HashMap<>();
    for (String argument : removalSegments) {
      int index = argument.indexOf('@');
      removalStarts.put(
          index < 0 ? argument : argument.substring(0, index),
          index < 0
              ? null
              : Arguments.parseDecimal(
                  "N of --allow-removals", argument.substring(index + 1), 0, Long.MAX_VALUE));
    }
    Map<String, Path> pathsBySegment = new HashMap<>();
    List<LoadRequest> requests = new ArrayList<>();
    for (Path path : paths) {
      String segment = InputFormat.getStem(path, extensions);
      Path duplicate = pathsBySegment.put(segment, path);
      if (duplicate != null) {
        throw Arguments.createError(
            "%s and %s both name the segment %s".formatted(duplicate, path, segment));
      }
      LoadOptions options =
          LoadOptions.DEFAULT
              .withOrigin(new LoadOrigin(arrivalNanos, inputFlags.isDryRun))
              .withLoadId(loadId)
              .withSource(path.toString())
              .withAllowEmpty(inputFlags.allowEmpty)
              .withOverridePolicy(overridePolicy)
              .withStartVersion(removalStarts.get(segment))
              .withAllowRemovals(
                  removalStarts.containsKey(segment) || removalStarts.containsKey(ALL_SEGMENTS));
      IdSource source = createSource(path, inputOptions);
      SegmentChange change =
          isAddition ? new SegmentChange.Update(source, null) : new SegmentChange.Replace(source);
      requests.add(new LoadRequest(segment, change, options, null));
    }
    for (String segment : removalStarts.keySet()) {
      if (!segment.equals(ALL_SEGMENTS) && !pathsBySegment.containsKey(segment)) {
        throw Arguments.createError(
            "--allow-removals names %s, but DIRECTORY has no input for that segment"
                .formatted(Arguments.quoteValue(segment)));
      }
    }
    return requests;
  }

  /**
   * The listing fixes the content, so it must follow the start. An export that is refused as a
   * whole, such as an unfinished one, then fails only its own segment.
   */
  private IdSource createSource(Path path, InputOptions options) {
    return listener ->
        IdSource.of(List.of(InputResolver.resolvePath(path, !inputFlags.skipsJobCheck)), options)
            .readIds(listener);
  }
}
