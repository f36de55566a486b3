package io.roost.faults.load;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.model.Content;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes single publish attempts through a writer service, the command line or the library. */
public final class Publishers {
  private static final Pattern COMMAND_ERROR =
      Pattern.compile("^roost: (\\w+): (.*)", Pattern.MULTILINE);
  private static final Pattern COMMAND_VERSION = Pattern.compile("\"version\": ?(\\d+)");
  private static final int SIGKILL_EXIT_CODE = 137;

  private final LocalCluster cluster;
  private final List<ManagedProcess> writers;
  private final Publisher library;
  private final Path scratchDirectory;
  private final TraceWriter trace;

  /** Each command starts a JVM, so only one runs at a time. It owns the scratch files. */
  private final Semaphore commandPermit = new Semaphore(1);

  public Publishers(
      LocalCluster cluster,
      List<ManagedProcess> writers,
      Publisher library,
      Path scratchDirectory,
      TraceWriter trace) {
    this.cluster = cluster;
    this.writers = writers;
    this.library = library;
    this.scratchDirectory = scratchDirectory;
    this.trace = trace;
  }

  /** Attempts {@code load} through a random publisher and writes the attempt to the trace. */
  Response attemptLoad(Event.Load load, SplittableRandom random) {
    if (load.baseVersion() > 0 && random.nextInt(40) == 0 && commandPermit.tryAcquire()) {
      try {
        Duration killDelay =
            Duration.ofMillis(random.nextBoolean() ? random.nextInt(800, 4000) : 120_000);
        return recordAttempt(load, "command", () -> runCommand(load, killDelay));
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
    return new Content(load.findSegment(), load.argument()).encodeRoaring();
  }

  private static Response sendToWriter(Event.Load load, ManagedProcess writer)
      throws IOException, InterruptedException {
    String path =
        "/v1/segments/%s?format=roaring&allow_empty=true&base=%d&load_id=%s&mode=%s"
            .formatted(
                load.findSegment().name(),
                load.baseVersion(),
                load.loadId(),
                load.kind().name().toLowerCase(Locale.ROOT));
    HttpResponse<byte[]> response =
        HttpCalls.sendRequest("PUT", writer.getUri().resolve(path), encodeContent(load));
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
    return Files.write(scratchDirectory.resolve("input.roaring"), encodeContent(load)).toString();
  }

  private Response runCommand(Event.Load load, Duration killDelay)
      throws IOException, InterruptedException {
    String name = load.findSegment().name();
    List<String> arguments =
        new ArrayList<>(
            switch (load.kind()) {
              case REPLACE -> List.of("publish", name, "--allow-empty", writeInputFile(load));
              case ADD -> List.of("publish", name, "--allow-empty", "--add", writeInputFile(load));
              case REMOVE ->
                  List.of("publish", name, "--allow-empty", "--remove", writeInputFile(load));
              case DELETE -> List.of("delete", name);
              case ROLLBACK -> List.of("rollback", name, Long.toString(load.argument()));
            });
    arguments.addAll(
        List.of("--json", "--base=" + load.baseVersion(), "--load-id=" + load.loadId()));
    Path outputFile = scratchDirectory.resolve("command-output.txt");
    Process process =
        cluster
            .createCommand("command", arguments)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    if (!process.waitFor(killDelay)) {
      process.destroyForcibly();
    }
    int exitCode = process.waitFor();
    String output = Files.readString(outputFile);
    Matcher version = COMMAND_VERSION.matcher(output);
    if (exitCode == 0 && version.find()) {
      return Response.ofSuccess(List.of(), Long.parseLong(version.group(1)));
    }
    Matcher error = COMMAND_ERROR.matcher(output);
    if (error.find()) {
      return Response.ofError(Outcome.parseCode(error.group(1)), 0, error.group(2));
    }
    return Response.ofError(
        exitCode == SIGKILL_EXIT_CODE ? Outcome.DISCONNECTED : Outcome.MALFORMED,
        0,
        "exit code " + exitCode + ": " + output);
  }
}
