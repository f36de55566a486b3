package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs {@link UpdateSequences} on segments that no other load uses. */
public final class UpdateLoad {
  /** One for each directed sequence. */
  public static final List<String> SEGMENTS =
      IntStream.range(0, 8).mapToObj(index -> "updates-" + index).toList();

  private static final Duration SEQUENCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);
  private static final int PROBES_PER_CONNECTION = 100;

  private final UpdateClients clients;
  private final List<SegmentRecorder> recorders;
  private final List<UpdateSequences> sequences;

  public UpdateLoad(UpdateClients clients, SplittableRandom random) {
    this.clients = clients;
    recorders = SEGMENTS.stream().map(segment -> new SegmentRecorder(segment, clients)).toList();
    sequences =
        recorders.stream()
            .map(recorder -> new UpdateSequences(recorder, clients, random.nextLong()))
            .toList();
  }

  public void startUpdates(TaskGroup tasks) {
    sequences.forEach(
        segment -> tasks.startLoop("updates", SEQUENCE_INTERVAL, segment::runNextSequence));
    recorders.forEach(recorder ->
        tasks.startLoop("update-reads", POLL_INTERVAL, recorder::readAcknowledgedVersions));
    IntStream.range(0, clients.writers().size())
        .forEach(index ->
            tasks.startLoop(
                "abandoned-updates", Duration.ZERO, () -> abandonRequestsInPause(index, tasks)));
  }

  /**
   * Runs each directed sequence once more, so that a short run reaches every case, and records the
   * histories. Call it after the faults and the tasks of {@link #startUpdates} have ended.
   */
  public void finishUpdates() throws IOException, InterruptedException {
    pauseAndAbandon(Event.LoadKind.REMOVE);
    pauseAndAbandon(Event.LoadKind.ROLLBACK);
    try (var calls = new TaskGroup()) {
      for (int index = 0; index < sequences.size(); index++) {
        calls.startTask("updates", sequences.get(index).listDirectedSequences().get(index));
      }
    }
    try (var reads = new TaskGroup()) {
      recorders.forEach(recorder -> reads.startTask("update-history", recorder::recordHistory));
    }
  }

  /** A fault's pause can follow a restart so closely that no connection precedes it. */
  private void pauseAndAbandon(Event.LoadKind kind) throws IOException, InterruptedException {
    try (HttpUpdateConnection connection = clients.openConnection(0)) {
      ManagedProcess writer = connection.getWriter();
      writer.pause();
      try {
        long startMicros = clients.trace().getTimeMicros();
        sequences
            .getFirst()
            .abandonRequest(kind, connection, clients.writers().indexOf(writer) + 1);
        clients
            .trace()
            .writeEvent(
                new Event.Pause(writer.getName(), startMicros, clients.trace().getTimeMicros()));
      } finally {
        writer.resume();
      }
    }
  }

  /** Connects before the pause, because a paused writer completes no TLS handshake. */
  private void abandonRequestsInPause(int writerIndex, TaskGroup tasks)
      throws InterruptedException {
    ManagedProcess writer = clients.writers().get(writerIndex);
    try (var removal = new HttpUpdateConnection(writer, clients.trace());
        var rollback = new HttpUpdateConnection(writer, clients.trace());
        var calls = new TaskGroup()) {
      for (int probeCount = 0; isResponsive(writer); probeCount++) {
        if (probeCount == PROBES_PER_CONNECTION || tasks.awaitStop(POLL_INTERVAL)) {
          return;
        }
      }
      calls.startTask(
          "abandoned-removal",
          () ->
              sequences
                  .get(writerIndex)
                  .abandonRequest(Event.LoadKind.REMOVE, removal, writerIndex + 1));
      calls.startTask(
          "abandoned-rollback",
          () ->
              sequences
                  .getLast()
                  .abandonRequest(Event.LoadKind.ROLLBACK, rollback, writerIndex + 1));
    } catch (IOException _) {
      Thread.sleep(POLL_INTERVAL); // The writer is restarting or still paused.
    }
  }

  private static boolean isResponsive(ManagedProcess writer)
      throws IOException, InterruptedException {
    try {
      var _ = HttpCalls.readMetrics(writer.getUri(), PROBE_TIMEOUT);
      return true;
    } catch (HttpTimeoutException _) {
      return false;
    }
  }
}
