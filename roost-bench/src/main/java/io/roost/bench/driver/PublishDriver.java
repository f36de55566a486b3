package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.Timing;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bench.workload.Traffic;
import io.roost.protocol.HostPort;
import io.roost.storage.SegmentVersion;
import io.roost.storage.publish.Publisher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Publishes new versions during a run, and probes every reader for them when they are due. */
final class PublishDriver {
  /** How long after its acknowledgement the effects of a global publish are reported. */
  private static final int OBSERVATION_SECONDS = 10;

  private final RunContext run;
  private final Publisher publisher;
  private final List<HostPort> readers;
  private final ReaderHttpClient http;
  private final StoreMonitor storeMonitor;
  private final Map<SyntheticSegment, Object> segmentLocks = new ConcurrentHashMap<>();

  PublishDriver(
      RunContext run,
      Publisher publisher,
      List<HostPort> readers,
      ReaderHttpClient http,
      StoreMonitor storeMonitor) {
    this.run = run;
    this.publisher = publisher;
    this.readers = readers;
    this.http = http;
    this.storeMonitor = storeMonitor;
  }

  void startPublishes(List<Traffic.Publish> publishes) {
    for (Traffic.Publish publish : publishes) {
      run.clock.sleepUntil(publish.timeNanos());
      run.startTask("publish", () -> publishSegment(publish.segment()));
    }
  }

  void publishSegment(SyntheticSegment segment) {
    long startNanos = run.clock.getNanos();
    var lastChunkNanos = new AtomicLong();
    SegmentVersion published;
    long acknowledgedNanos;
    // Concurrent loads of one segment would conflict, so the later one waits.
    synchronized (segmentLocks.computeIfAbsent(segment, _ -> new Object())) {
      try {
        published =
            DatasetLoader.publishNextVersion(
                publisher, segment, () -> lastChunkNanos.set(run.clock.getNanos()));
      } catch (RuntimeException failure) {
        run.recorder.recordFailure(Outcome.FAILED_PUBLISH, startNanos, failure);
        return;
      }
      acknowledgedNanos = run.clock.getNanos();
      run.verifier.registerPublish(segment, published.version(), acknowledgedNanos);
    }
    if (run.recorder.isMeasured(startNanos)) {
      run.recorder.recordTiming(Timing.PUBLISH, startNanos, acknowledgedNanos);
      run.recorder.recordTiming(Timing.ACKNOWLEDGEMENT, lastChunkNanos.get(), acknowledgedNanos);
    }
    run.clock.sleepUntil(acknowledgedNanos + Verifier.FRESHNESS_NANOS);
    probeReaders(segment, published.version());
    if (segment.getIndex() < Dataset.GLOBAL_COUNT && run.recorder.isMeasured(startNanos)) {
      observeEffects(published, RunClock.toSecond(acknowledgedNanos));
    }
  }

  /** Asks each reader about one changed id. More ids would add noticeably to the misses. */
  private void probeReaders(SyntheticSegment segment, long version) {
    Query query = Query.createIntersection(segment);
    long[] changedIds = segment.getChangedIds(version);
    long sentNanos = run.clock.getNanos();
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    for (HostPort reader : readers) {
      long id = changedIds[probes.size() % changedIds.length];
      probes.add(
          http.sendCheck(reader, query, id)
              .thenAccept(answer -> run.verifier.verifyCheck(query, id, sentNanos, answer)));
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

  private void observeEffects(SegmentVersion published, int acknowledgedSecond) {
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
    run.recorder.recordWindow(
        new Window("published " + published.segment(), acknowledgedSecond, endSecond, note));
  }
}
