package io.roost.faults.update;

import static java.util.Objects.requireNonNull;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.trace.Update;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls the Python client in a child process. The interpreter imports the client and {@code
 * update_driver.py} from this module's jar. Thread-safe.
 */
public final class PythonClient implements Closeable {
  /** What the driver does to one call. Each fault lasts long enough for another load to commit. */
  enum CallFault {
    NONE,
    /** The iterator of ids blocks. */
    SLOW_INPUT,
    /** The first attempt is processed, and its response is lost. */
    LOST_RESPONSE,
    /** The first attempt times out, and reaches its writer after the retry. */
    LATE_REQUEST,
    /** Every request goes through the balancer, which may resend it. */
    BALANCER
  }

  private static final int REPLY_TIMEOUT_SECONDS = 120;

  private final TraceWriter trace;
  private final Path logFile;
  private final Process process;
  private final AtomicLong callCount = new AtomicLong();
  private final Map<Long, BlockingQueue<JsonNode>> replyByCallId = new ConcurrentHashMap<>();

  public PythonClient(
      String interpreter,
      List<ManagedProcess> writers,
      URI balancer,
      @Nullable Path certificateFile,
      TraceWriter trace)
      throws IOException {
    this.trace = trace;
    logFile = writers.getFirst().getLogFile().resolveSibling("python.log");
    ProcessBuilder command = createCommand(interpreter, "-m", "update_driver", balancer.toString());
    writers.forEach(writer -> command.command().add(writer.getUri().toString()));
    command.environment().put("ROOST_PUBLISH_TOKEN", ClusterAccess.PUBLISH_TOKEN);
    command
        .environment()
        .put("ROOST_TLS_CA", certificateFile == null ? "" : certificateFile.toString());
    command.environment().put("no_proxy", "*");
    process = command.redirectError(logFile.toFile()).start();
    Thread.ofPlatform().daemon().name("python-replies").start(this::readReplies);
  }

  /** Throws unless {@code interpreter} can import the client. */
  public static void checkInterpreter(String interpreter) throws IOException, InterruptedException {
    try {
      Process probe =
          createCommand(interpreter, "-c", "import update_driver")
              .redirectErrorStream(true)
              .start();
      List<String> lines = probe.inputReader(StandardCharsets.UTF_8).readAllLines();
      if (probe.waitFor() != 0) {
        throw new IOException(lines.isEmpty() ? "exit code " + probe.exitValue() : lines.getLast());
      }
    } catch (IOException failure) {
      throw new IOException(
          "--python or ROOST_PYTHON must name Python 3.10 or later with httpx, but %s failed: %s"
              .formatted(interpreter, failure.getMessage()),
          failure);
    }
  }

  private static ProcessBuilder createCommand(String... arguments) {
    var jar = PythonClient.class.getProtectionDomain().getCodeSource().getLocation();
    var command = new ProcessBuilder(arguments);
    command
        .environment()
        .put("PYTHONPATH", Path.of(URI.create(jar.toString())).resolve("python").toString());
    return command;
  }

  /** The result has the generated load id if {@code requested} sends none. */
  Event.UpdateCall sendUpdate(Update requested, CallFault fault)
      throws IOException, InterruptedException {
    long callId = callCount.incrementAndGet();
    BlockingQueue<JsonNode> replies = new ArrayBlockingQueue<>(1);
    replyByCallId.put(callId, replies);
    long startMicros = trace.getTimeMicros();
    Writer input = process.outputWriter(StandardCharsets.UTF_8);
    input.write(
        JsonMapper.shared()
                .writeValueAsString(Map.of("callId", callId, "update", requested, "fault", fault))
            + "\n");
    input.flush();
    JsonNode reply = replies.poll(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (reply == null) {
      throw new IOException(
          "The Python client did not finish %s in %d s. See %s"
              .formatted(requested, REPLY_TIMEOUT_SECONDS, logFile));
    }
    long endMicros = trace.getTimeMicros();
    Update update =
        requested.sendsLoadId() || !reply.hasNonNull("loadId")
            ? requested
            : requested.withLoadId(reply.required("loadId").asString());
    if (reply.required("sentCancellation").booleanValue()) {
      // The call's own result says what the client learned from it.
      var unknown = Response.ofError(Outcome.OUTCOME_UNKNOWN, 0, "");
      trace.writeEvent(
          new Event.Cancellation(
              update.segment(),
              update.loadId(),
              new Exchange(Exchange.PYTHON, startMicros, endMicros, unknown)));
    }
    return new Event.UpdateCall(
        update,
        reply.required("startVersions").valueStream().map(JsonNode::longValue).toList(),
        endMicros - reply.required("microsSinceSent").longValue(),
        new Exchange(
            Exchange.PYTHON,
            startMicros,
            endMicros,
            UpdateClients.parseResponse(reply.toString())));
  }

  private void readReplies() {
    process
        .inputReader(StandardCharsets.UTF_8)
        .lines()
        .map(JsonMapper.shared()::readTree)
        .forEach(reply ->
            requireNonNull(replyByCallId.remove(reply.required("callId").longValue())).add(reply));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
