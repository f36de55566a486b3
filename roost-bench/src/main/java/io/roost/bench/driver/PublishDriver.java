package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.Timing;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Publish;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.protocol.HostPort;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Publishes new versions during a run, and probes every reader for them when they are due. */
final class PublishDriver {
  /** How long after its acknowledgement the effects of a global publish are reported. */
  private static final int OBSERVATION_SECONDS = 10;

  private final RunContext run;
  private final SegmentWriter writer;
  private final List<HostPort> readers;
  private final ReaderHttpClient http;
  private final StoreMonitor storeMonitor;
  private final Map<SyntheticSegment, Object> segmentLocks = new ConcurrentHashMap<>();

  PublishDriver(
      RunContext run,
      SegmentWriter writer,
      List<HostPort> readers,
      ReaderHttpClient http,
      StoreMonitor storeMonitor) {
    this.run = run;
    this.writer = writer;
    this.readers = readers;
    this.http = http;
    this.storeMonitor = storeMonitor;
  }

  void startPublishes(List<Publish> publishes) {
    for (Publish publish : publishes) {
      run.clock.sleepUntil(publish.timeNanos());
      run.startTask("publish", () -> publishSegment(publish.segment(), publish.kind()));
    }
  }

  void startUpdates(SyntheticSegment segment, Scenario scenario) {
    run.recorder.recordWindow(
        new Window("updates of " + segment, scenario.startSecond(), scenario.getEndSecond()));
    startPublishes(
        IntStream.range(
                scenario.startSecond(),
                Math.min(scenario.getEndSecond(), run.settings.countSeconds()))
            .mapToObj(second ->
                new Publish(TimeUnit.SECONDS.toNanos(second), segment, Publish.Kind.UPDATE))
            .toList());
  }

  /** Returns at the acknowledgement. Another task probes the readers. */
  void publishSegment(SyntheticSegment segment, Publish.Kind kind) {
    long startNanos;
    boolean isUpdate = kind == Publish.Kind.UPDATE;
    var lastByteNanos = new AtomicLong();
    SegmentVersion observed = null;
    long version;
    long acknowledgedNanos;
    // The content depends on the version number, so a second load of one segment waits.
    synchronized (segmentLocks.computeIfAbsent(segment, _ -> new Object())) {
      startNanos = run.clock.getNanos();
      if (startNanos >= run.endNanos) {
        return;
      }
      try {
        version =
            writer.publishNextVersion(
                segment, isUpdate, () -> lastByteNanos.set(run.clock.getNanos()));
      } catch (RuntimeException failure) {
        run.recorder.recordFailure(Outcome.FAILED_PUBLISH, startNanos, failure);
        return;
      }
      acknowledgedNanos = run.clock.getNanos();
      run.verifier.registerPublish(segment, version, acknowledgedNanos);
      if (segment.getIndex() < Dataset.GLOBAL_COUNT && run.recorder.isMeasured(startNanos)) {
        observed = storeMonitor.readCurrentVersion(segment);
      }
    }
    run.recorder.recordMetric(RunClock.toSecond(acknowledgedNanos), Metric.PUBLISHES, 1);
    if (run.recorder.isMeasured(startNanos)) {
      run.recorder.recordTiming(
          isUpdate ? Timing.UPDATE : Timing.PUBLISH, startNanos, acknowledgedNanos);
      run.recorder.recordTiming(Timing.ACKNOWLEDGEMENT, lastByteNanos.get(), acknowledgedNanos);
    }
    SegmentVersion published = observed;
    run.startTask(
        "probe",
        () -> {
          run.clock.sleepUntil(acknowledgedNanos + Verifier.FRESHNESS_NANOS);
          probeReaders(
              segment,
              version,
              kind == Publish.Kind.COLD_REPLACEMENT
                  ? List.of(readers.get(ThreadLocalRandom.current().nextInt(readers.size())))
                  : readers);
          if (published != null) {
            observeEffects(published, RunClock.toSecond(acknowledgedNanos), !isUpdate);
          }
        });
  }

  /** Asks each target about one changed id. More ids would add noticeably to the misses. */
  private void probeReaders(SyntheticSegment segment, long version, List<HostPort> targets) {
    Query query = Query.createIntersection(segment);
    long[] changedIds = segment.getChange(version).getIds();
    long sentNanos = run.clock.getNanos();
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    for (HostPort reader : targets) {
      long[] ids = {changedIds[probes.size() % changedIds.length]};
      probes.add(
          http.sendCheck(reader, query, ids)
              .thenAccept(answer -> run.verifier.verifyCheck(query, ids, sentNanos, answer)));
    }
    for (CompletableFuture<Void> probe : probes) {
      try {
        probe.join();
        run.recorder.recordOutcome(Outcome.ANSWERED_PROBE);
      } catch (CompletionException failure) {
        run.recorder.recordFailure(Outcome.FAILED_PROBE, sentNanos, failure);
      }
    }
  }

  private void observeEffects(
      SegmentVersion published, int acknowledgedSecond, boolean recordsWindow) {
    int endSecond = acknowledgedSecond + OBSERVATION_SECONDS;
    // Read last, so that the figure includes everything that the fleet loads of this version.
    run.clock.sleepUntil(run.endNanos);
    String note = "";
    try {
      double ratio = (double) storeMonitor.readObjectBytes(published) / published.object().length();
      run.recorder.recordMetric(
          acknowledgedSecond, Metric.REPUBLISH_READ_PERCENT, Math.round(100 * ratio));
      note = "read " + Formats.formatRatio(ratio) + " its bytes by the end of the run";
    } catch (RuntimeException failure) {
      run.recorder.recordFailure(Outcome.FAILED_SAMPLE, run.clock.getNanos(), failure);
    }
    if (recordsWindow) {
      run.recorder.recordWindow(
          new Window("published " + published.segment(), acknowledgedSecond, endSecond, note));
    }
  }
}
