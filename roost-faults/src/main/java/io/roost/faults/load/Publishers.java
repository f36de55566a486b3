package io.roost.faults.load;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.model.SeededContent;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Makes single publish attempts through a writer service, the command line or the library. */
public final class Publishers {
  private final Commands commands;
  private final List<ManagedProcess> writers;
  private final Publisher library;
  private final TraceWriter trace;

  /** Each command starts a JVM, so only one loads a file at a time. It owns the input file. */
  private final Semaphore commandPermit = new Semaphore(1);

  /** The loads that got {@code precondition_required}, whose later attempts name a start. */
  private final Set<String> refusedLoadIds = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> startVersionByLoadId = new ConcurrentHashMap<>();

  public Publishers(
      Commands commands, List<ManagedProcess> writers, Publisher library, TraceWriter trace) {
    this.commands = commands;
    this.writers = writers;
    this.library = library;
    this.trace = trace;
  }

  /** Attempts {@code load} through a random publisher and writes the attempt to the trace. */
  Response attemptLoad(Event.Load load, SplittableRandom random) {
    if (load.kind() == Event.LoadKind.QUERY) {
      return attemptCommand(load, random);
    }
    if (load.baseVersion() != 0 && random.nextInt(40) == 0 && commandPermit.tryAcquire()) {
      try {
        return attemptCommand(load, random);
      } finally {
        commandPermit.release();
      }
    }
    if (load.kind() == Event.LoadKind.DELETE || load.kind() == Event.LoadKind.ROLLBACK) {
      return recordAttempt(load, "library", () -> callLibrary(load));
    }
    ManagedProcess writer = writers.get(random.nextInt(writers.size()));
    return recordAttempt(load, writer.getName(), () -> sendToWriter(load, writer));
  }

  private Response attemptCommand(Event.Load load, SplittableRandom random) {
    Duration killDelay =
        random.nextBoolean() ? Duration.ofMillis(random.nextInt(800, 4000)) : Commands.TIMEOUT;
    if (!refusedLoadIds.contains(load.loadId())) {
      Response response =
          recordAttempt(load, Event.Attempt.COMMAND, () -> runCommand(load, List.of(), killDelay));
      if (response.outcome() != Outcome.PRECONDITION_REQUIRED) {
        return response;
      }
      refusedLoadIds.add(load.loadId());
    }
    return recordAttempt(
        load,
        Event.Attempt.COMMAND_WITH_START,
        () -> runCommand(load, List.of("--start-version=" + resolveStartVersion(load)), killDelay));
  }

  /** Returns one version for all repeats of {@code load}. Only they may record it in the store. */
  private long resolveStartVersion(Event.Load load) {
    return startVersionByLoadId.computeIfAbsent(
        load.loadId(),
        _ ->
            Objects.requireNonNull(
                library.startLoad(load.findSegment().name(), LoadOptions.DEFAULT).startVersion()));
  }

  private Response recordAttempt(Event.Load load, String publisher, Callable<Response> request) {
    long startMicros = trace.getTimeMicros();
    return Transport.callAsync(request)
        .thenApply(response -> {
          trace.writeEvent(
              new Event.Attempt(load, publisher, startMicros, trace.getTimeMicros(), response));
          return response;
        })
        .join();
  }

  private static byte[] encodeContent(Event.Load load) {
    return new SeededContent(load.findSegment(), load.argument()).encodeRoaring();
  }

  private static Response sendToWriter(Event.Load load, ManagedProcess writer)
      throws IOException, InterruptedException {
    String path =
        "/v1/segments/%s?format=roaring&allow_empty=true%s&load_id=%s&mode=%s"
            .formatted(
                load.findSegment().name(),
                load.baseVersion() == Event.Load.UNNAMED_BASE ? "" : "&base=" + load.baseVersion(),
                load.loadId(),
                load.kind().name().toLowerCase(Locale.ROOT));
    HttpResponse<byte[]> response =
        HttpCalls.sendWithToken(
            ClusterAccess.PUBLISH_TOKEN, "PUT", writer.getUri().resolve(path), encodeContent(load));
    return response.statusCode() == 200
        ? Response.ofSuccess(
            List.of(), HttpCalls.parseBody(response).required("version").longValue())
        : HttpCalls.parseError(response);
  }

  private Response callLibrary(Event.Load load) {
    LoadOptions options =
        LoadOptions.DEFAULT.withBaseVersion(load.baseVersion()).withLoadId(load.loadId());
    String name = load.findSegment().name();
    var published =
        load.kind() == Event.LoadKind.DELETE
            ? library.deleteSegment(name, options)
            : library.rollBackSegment(name, load.argument(), options);
    return Response.ofSuccess(List.of(), published.version());
  }

  private String writeInputFile(Event.Load load) throws IOException {
    return Files.write(commands.scratchDirectory().resolve("input.roaring"), encodeContent(load))
        .toString();
  }

  private Response runCommand(Event.Load load, List<String> options, Duration killDelay)
      throws IOException, InterruptedException {
    String name = load.findSegment().name();
    List<String> arguments =
        new ArrayList<>(
            switch (load.kind()) {
              case REPLACE -> List.of("publish", name, "--allow-empty", writeInputFile(load));
              case ADD -> List.of("publish", name, "--allow-empty", "--add", writeInputFile(load));
              case REMOVE ->
                  List.of("publish", name, "--allow-empty", "--remove", writeInputFile(load));
              case QUERY ->
                  List.of(
                      "publish",
                      name,
                      "--allow-empty",
                      "--from-query",
                      Objects.requireNonNull(load.query()).formatExpression());
              case DELETE -> List.of("delete", name);
              case ROLLBACK -> List.of("rollback", name, Long.toString(load.argument()));
            });
    arguments.addAll(List.of("--json", "--load-id=" + load.loadId()));
    if (load.baseVersion() != Event.Load.UNNAMED_BASE) {
      arguments.add("--base=" + load.baseVersion());
    } else if (load.kind() == Event.LoadKind.QUERY) {
      arguments.add("--allow-removals");
    }
    arguments.addAll(options);
    return commands.runCommand(arguments, killDelay);
  }
}
