package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the sequences of the update rules, on segments that no other load uses. */
public final class UpdateLoad {
  /** One for each directed sequence of {@link UpdateSequences}. */
  public static final List<String> UPDATE_SEGMENTS =
      IntStream.range(0, 10).mapToObj(index -> "updates-" + index).toList();

  private static final String POLICY_SEGMENT = "policies";

  /** Those, one with {@link RetrySequences} for each kind of load, and one for policy changes. */
  private static final List<String> ALL_SEGMENTS =
      Stream.of(
              UPDATE_SEGMENTS.stream(),
              Stream.of(LoadKind.values()).map(UpdateLoad::getRetrySegment),
              Stream.of(POLICY_SEGMENT))
          .flatMap(names -> names)
          .toList();

  private static final Duration SEQUENCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);
  private static final int PROBES_PER_CONNECTION = 100;

  private final UpdateClients clients;
  private final Map<String, UpdateCaller> callerBySegment = new HashMap<>();
  private final List<UpdateSequences> sequences;

  /** The sequences of each segment that is not in {@link #UPDATE_SEGMENTS}. */
  private final Map<String, List<TaskGroup.Task>> retrySequencesBySegment = new HashMap<>();

  public UpdateLoad(UpdateClients clients, SplittableRandom random) {
    this.clients = clients;
    for (String segment : ALL_SEGMENTS) {
      var recorder = new SegmentRecorder(segment, clients);
      callerBySegment.put(segment, new UpdateCaller(recorder, clients, random.nextLong()));
    }
    sequences = UPDATE_SEGMENTS.stream().map(this::getCaller).map(UpdateSequences::new).toList();
    for (LoadKind kind : LoadKind.values()) {
      String segment = getRetrySegment(kind);
      retrySequencesBySegment.put(
          segment, new RetrySequences(getCaller(segment), kind).listSequences());
    }
    retrySequencesBySegment.put(
        POLICY_SEGMENT, new PolicySequences(getCaller(POLICY_SEGMENT)).listSequences());
  }

  private static String getRetrySegment(LoadKind kind) {
    return "retries-" + kind.name().toLowerCase(Locale.ROOT);
  }

  private UpdateCaller getCaller(String segment) {
    return Objects.requireNonNull(callerBySegment.get(segment));
  }

  /** Runs {@code segmentSequences} one at a time, in shuffled rounds. */
  private void startSequences(
      TaskGroup tasks, String segment, List<TaskGroup.Task> segmentSequences) {
    List<TaskGroup.Task> pending = new ArrayList<>();
    tasks.startLoop(
        segment,
        SEQUENCE_INTERVAL,
        () -> {
          if (pending.isEmpty()) {
            pending.addAll(segmentSequences);
            Collections.shuffle(pending, getCaller(segment).random);
          }
          pending.removeLast().run();
        });
  }

  public void startUpdates(TaskGroup tasks) {
    for (int index = 0; index < sequences.size(); index++) {
      startSequences(tasks, UPDATE_SEGMENTS.get(index), sequences.get(index).listSequences());
    }
    retrySequencesBySegment.forEach((segment, list) -> startSequences(tasks, segment, list));
    for (UpdateCaller caller : callerBySegment.values()) {
      tasks.startLoop("update-reads", POLL_INTERVAL, caller.recorder::readAcknowledgedVersions);
    }
    IntStream.range(0, clients.writers().size())
        .forEach(index ->
            tasks.startLoop(
                "abandoned-updates", Duration.ZERO, () -> abandonRequestsInPause(index, tasks)));
  }

  /**
   * Runs each directed sequence once more, so that a short run reaches every case. Call it after
   * the faults and the tasks of {@link #startUpdates} have ended.
   *
   * @param indexDamage deletes the index of load ids of the first of {@link #UPDATE_SEGMENTS}
   */
  public void finishUpdates(TaskGroup.Task indexDamage) throws IOException, InterruptedException {
    pauseAndAbandon(LoadKind.REMOVE);
    pauseAndAbandon(LoadKind.ROLLBACK);
    try (var calls = new TaskGroup()) {
      for (int index = 0; index < sequences.size(); index++) {
        TaskGroup.Task sequence = sequences.get(index).listDirectedSequences().get(index);
        boolean isFirst = index == 0;
        calls.startTask(
            "updates",
            () -> {
              sequence.run();
              if (isFirst) {
                sequences.getFirst().repeatAfterIndexDamage(indexDamage);
              }
            });
      }
      retrySequencesBySegment.forEach((segment, list) ->
          calls.startTask(
              segment,
              () -> {
                for (TaskGroup.Task sequence : list) {
                  sequence.run();
                }
              }));
    }
    sequences.getFirst().sendCombinableRequests();
  }

  /** Records the final policies and histories. */
  public void recordFinalState() {
    clients.balancer().awaitCopies();
    try (var reads = new TaskGroup()) {
      for (UpdateCaller caller : callerBySegment.values()) {
        reads.startTask("update-policy", caller.recorder::readPolicy);
        reads.startTask("update-history", caller.recorder::recordHistory);
      }
    }
  }

  /** Reads every segment from the reader of another cluster. */
  public static List<Event.UpdateRead> readCurrentVersions(ManagedProcess reader)
      throws IOException, InterruptedException {
    List<Event.UpdateRead> reads = new ArrayList<>();
    for (String segment : ALL_SEGMENTS) {
      reads.add(SegmentRecorder.readCurrentIds(reader, segment));
    }
    return reads;
  }

  /** A fault's pause can follow a restart so closely that no connection precedes it. */
  private void pauseAndAbandon(LoadKind kind) throws IOException, InterruptedException {
    ManagedProcess writer = clients.writers().getFirst();
    try (HttpUpdateConnection connection = clients.connectToWriter(writer)) {
      writer.pause();
      try {
        long startMicros = clients.trace().getTimeMicros();
        sequences.getFirst().abandonRequest(kind, connection, 1);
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
    try (var removal = clients.connectToWriter(writer);
        var rollback = clients.connectToWriter(writer);
        var calls = new TaskGroup()) {
      for (int probeCount = 0; isResponsive(writer); probeCount++) {
        if (probeCount == PROBES_PER_CONNECTION || tasks.awaitStop(POLL_INTERVAL)) {
          return;
        }
      }
      calls.startTask(
          "abandoned-removal",
          () ->
              sequences.get(writerIndex).abandonRequest(LoadKind.REMOVE, removal, writerIndex + 1));
      calls.startTask(
          "abandoned-rollback",
          () -> sequences.getLast().abandonRequest(LoadKind.ROLLBACK, rollback, writerIndex + 1));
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
