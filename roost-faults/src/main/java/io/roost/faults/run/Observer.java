package io.roost.faults.run;

import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Records what clients cannot see: pointers, stored histories, memory and crashes. */
final class Observer {
  private static final Pattern PEAK_MEMORY = Pattern.compile("VmHWM:\\s+(\\d+) kB");
  private static final String CACHED_BYTES = "roost_cache_used_bytes";
  static final String CACHE_MISSES = "roost_cache_misses_total";
  private static final String FILL_REQUESTS = "roost_fill_requests_total";
  private static final Pattern SOURCE_VERSION = Pattern.compile("(\\S+)@(\\d+)");
  private static final Pattern MEMORY_ERROR = Pattern.compile("OutOf\\w*MemoryError");

  private final Testbed testbed;
  private final StoreInspector inspector;
  private final Map<String, Long> peakBytesByReader = new HashMap<>();
  private int pointerReadCount;

  Observer(Testbed testbed) {
    this.testbed = testbed;
    inspector = new StoreInspector(testbed.bucket, StorageEnvironment.SYSTEM);
  }

  void startSampling(TaskGroup tasks) {
    tasks.startLoop("object-observer", Duration.ofSeconds(2), this::listObjects);
    tasks.startLoop("pointer-observer", Duration.ofMillis(10), this::readNextPointer);
    tasks.startLoop(
        "process-observer",
        Duration.ofMillis(100),
        () -> {
          testbed.getServices().forEach(testbed::detectCrash);
          testbed.readers.forEach(this::sampleMemory);
        });
  }

  private void listObjects() {
    long startMicros = testbed.trace.getTimeMicros();
    try {
      Map<String, Set<Long>> versionsBySegment = new HashMap<>();
      for (ObjectSummary object : testbed.bucket.list("data/")) {
        ObjectKey.parse(object.key())
            .ifPresent(key ->
                versionsBySegment
                    .computeIfAbsent(key.segment(), _ -> new HashSet<>())
                    .add(key.version()));
      }
      testbed.trace.writeEvent(
          new Event.Listing(startMicros, testbed.trace.getTimeMicros(), versionsBySegment));
    } catch (RoostException _) {
      // An injected fault hit this listing, so there is nothing to record.
    }
  }

  private void readNextPointer() {
    Segment segment = Segment.ALL.get(pointerReadCount++ % Segment.ALL.size());
    long startMicros = testbed.trace.getTimeMicros();
    try {
      long version =
          testbed
              .bucket
              .get("pointers/" + segment.name())
              .map(stored -> Pointer.decode(segment.name(), stored.content()).getVersion())
              .orElse(0L);
      testbed.trace.writeEvent(
          new Event.PointerRead(
              segment.index(), startMicros, testbed.trace.getTimeMicros(), version));
    } catch (RoostException _) {
      // An injected fault hit this read, so there is nothing to record.
    }
  }

  private void sampleMemory(ManagedProcess reader) {
    try {
      Matcher peak =
          PEAK_MEMORY.matcher(Files.readString(Path.of("/proc/" + reader.getPid() + "/status")));
      long peakBytes = peak.find() && reader.isAlive() ? Long.parseLong(peak.group(1)) * 1024 : 0;
      if (peakBytes > peakBytesByReader.getOrDefault(reader.getName(), 0L)) {
        peakBytesByReader.put(reader.getName(), peakBytes);
        testbed.trace.writeEvent(
            new Event.Memory(reader.getName(), peakBytes, (long) Testbed.MEMORY_LIMIT_MIB << 20));
      }
    } catch (IOException _) {
      // The reader is being restarted.
    }
  }

  /** Samples the readers' caches while {@code outageAndRecovery} runs. */
  void recordCacheChange(String outageName, TaskGroup.Task outageAndRecovery)
      throws IOException, InterruptedException {
    long initialMissCount = countMisses();
    long initialFetchCount = countFetches();
    long[] peakBytes = readMetric(CACHED_BYTES);
    var lostBytes = new AtomicLong();
    try (var sampling = new TaskGroup()) {
      sampling.startLoop(
          "cache-observer",
          Duration.ofMillis(50),
          () -> {
            long[] cachedBytes = readMetric(CACHED_BYTES);
            for (int index = 0; index < cachedBytes.length; index++) {
              peakBytes[index] = Math.max(peakBytes[index], cachedBytes[index]);
              lostBytes.accumulateAndGet(peakBytes[index] - cachedBytes[index], Math::max);
            }
          });
      outageAndRecovery.run();
    }
    long missCount = countMisses() - initialMissCount;
    long fetchCount = countFetches() - initialFetchCount;
    testbed.trace.writeEvent(
        new Event.CacheChange(outageName, lostBytes.get(), missCount, fetchCount));
  }

  /** Counts the readers' data requests to the store and to peers, background ones included. */
  private long countFetches() throws IOException, InterruptedException {
    StoreStatistics dataRequests =
        testbed.storeControl.getStatistics().filterByKeyPrefix(ObjectKey.PREFIX);
    return LongStream.of(readMetric(FILL_REQUESTS)).sum()
        + testbed.readers.stream()
            .mapToLong(reader -> dataRequests.filterByClient(reader.getName()).getRequestCount())
            .sum();
  }

  private long countMisses() throws IOException, InterruptedException {
    return LongStream.of(readMetric(CACHE_MISSES)).sum();
  }

  /** Returns the value of the metric {@code name} at each reader. */
  private long[] readMetric(String name) throws IOException, InterruptedException {
    long[] values = new long[testbed.readers.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          HttpCalls.readMetrics(testbed.readers.get(index).getUri(), HttpCalls.TIMEOUT)
              .applyAsLong(name);
    }
    return values;
  }

  private void recordHistory(Segment segment) {
    try {
      for (var entry : inspector.readHistory(segment.name(), Integer.MAX_VALUE)) {
        VersionRecord record = entry.record();
        List<String> combinedIds = CombinedLoads.listLoadIds(record);
        Map<String, Long> sourceVersions =
            SOURCE_VERSION
                .matcher(record.notes().getOrDefault("source_versions", ""))
                .results()
                .collect(
                    Collectors.toMap(
                        match -> match.group(1), match -> Long.parseLong(match.group(2))));
        testbed.trace.writeEvent(
            new Event.StoredVersion(
                segment.index(),
                record.version(),
                combinedIds.isEmpty() ? List.of(record.loadId()) : combinedIds,
                sourceVersions));
      }
    } catch (RoostException failure) {
      testbed.trace.writeEvent(
          new Event.Crash(
              "history " + segment.name(), testbed.trace.getTimeMicros(), failure.toString()));
    }
  }

  /** Records every segment's stored history, and memory errors in the services' logs. */
  void recordFinalState() throws IOException {
    try (var reads = new TaskGroup()) {
      for (Segment segment : Segment.ALL) {
        reads.startTask("history-" + segment.name(), () -> recordHistory(segment));
      }
    }
    for (ManagedProcess service : testbed.getServices()) {
      try (Stream<String> lines = Files.lines(service.getLogFile(), StandardCharsets.ISO_8859_1)) {
        lines
            .filter(MEMORY_ERROR.asPredicate())
            .findFirst()
            .ifPresent(line ->
                testbed.trace.writeEvent(
                    new Event.Crash(service.getName(), testbed.trace.getTimeMicros(), line)));
      }
    }
  }
}
