package io.roost.bench.driver;

import static java.util.stream.Collectors.toMap;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Timing;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The scenarios that count three large segments which no check uses. Their windows report the bytes
 * read from the store, which shows how cold the counts really were.
 */
final class ColdCounts {
  private final List<SyntheticSegment> segments;

  /** All differ, because readers share the evaluation of identical counts. */
  private final List<Query> queries;

  private final StoreMonitor storeMonitor;
  private List<SegmentVersion> versions = List.of();

  ColdCounts(Dataset dataset, StoreMonitor storeMonitor) {
    this.storeMonitor = storeMonitor;
    int firstIndex = dataset.getSegments().size();
    SyntheticSegment first = dataset.createLargestSegment(firstIndex, "cold-a");
    SyntheticSegment second = dataset.createLargestSegment(firstIndex + 1, "cold-b");
    SyntheticSegment third = dataset.createLargestSegment(firstIndex + 2, "cold-c");
    segments = List.of(first, second, third);
    queries =
        List.of(
            Query.createExclusion(first, second, third),
            Query.createExclusion(second, third, first),
            Query.createExclusion(third, first, second),
            Query.createIntersection(first, second, third));
  }

  /** Returns four different expressions over the three segments. */
  List<Query> getQueries() {
    return queries;
  }

  Map<String, Long> getVersions() {
    return versions.stream().collect(toMap(SegmentVersion::segment, SegmentVersion::version));
  }

  /** Call before the run starts. */
  void publishSegments(SegmentWriter writer) {
    versions =
        segments.parallelStream()
            .map(segment -> {
              writer.publishNextVersion(segment);
              return storeMonitor.readCurrentVersion(segment);
            })
            .toList();
  }

  void runScenario(RunContext run, CountDriver counts, Scenario scenario) {
    boolean repeated = scenario.kind() == Scenario.Kind.COLD_COUNTS;
    int start = scenario.startSecond();
    int end = Math.min(scenario.getEndSecond(), run.settings.countSeconds());
    long bytesBefore = readObjectBytes();
    var answeredCount = new AtomicInteger();
    StorageEnvironment.SYSTEM.forEachInParallel(
        repeated ? queries : queries.subList(0, 1),
        queries.size(),
        query -> {
          do {
            answeredCount.addAndGet(counts.runCount(query, Timing.COLD_COUNT) ? 1 : 0);
          } while (repeated && run.clock.getSecond() < end);
        });
    double operandBytes = versions.stream().mapToDouble(each -> each.object().length()).sum();
    double ratio = (readObjectBytes() - bytesBefore) / operandBytes / answeredCount.get();
    String note =
        answeredCount
            + " answered, each reading "
            + Formats.formatDecimal(ratio, 2)
            + "x its operands";
    if (repeated) {
      run.recorder.recordWindow(
          new Window("before the cold counts", Math.max(0, 2 * start - end), start));
      run.recorder.recordWindow(new Window("4 concurrent cold counts", start, end, note));
    } else {
      run.recorder.recordWindow(new Window("cold count", start, run.clock.getSecond() + 1, note));
    }
  }

  private long readObjectBytes() {
    return versions.stream().mapToLong(storeMonitor::readObjectBytes).sum();
  }
}
