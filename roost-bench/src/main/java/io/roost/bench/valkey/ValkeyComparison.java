package io.roost.bench.valkey;

import static io.roost.bench.report.Formats.formatDecimal;

import io.roost.bench.local.LocalFleet;
import io.roost.bench.local.ServerSettings;
import io.roost.bench.report.Formats;
import io.roost.bench.report.Metric;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends the same cached three-operand checks to Valkey and to one and three readers, in turn, and
 * reports each case's rate and the CPU time of its server processes. Every answer is verified.
 */
public final class ValkeyComparison {
  private static final long AUDIENCE_ID_DIVISOR = 52;
  private static final int BATCH_CALLER_COUNT = 6;

  /** Each has 1,000 single checks in flight, so the server never waits for the client. */
  private static final int SINGLE_CHECK_CALLER_COUNT = 2;

  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final Duration MAX_CACHE_FILL_TIME = Duration.ofMinutes(2);
  private static final String ROW_FORMAT = "%-9s %-22s %17s %9s %9s %7s %9s %7s %7s\n";

  /**
   * The size of a comparison.
   *
   * @param idCount the size of the id space, in which the operands keep their densities
   * @param duration the measured time of each case in each round
   * @param caseFilter selects the cases of readers by the first two columns of their rows
   */
  public record Settings(
      long seed,
      long idCount,
      int roundCount,
      Duration duration,
      String program,
      Pattern caseFilter) {
    public Settings {
      Arguments.checkRange("roundCount", roundCount, 1, 100);
      Arguments.checkRange("duration in seconds", duration.toSeconds(), 1, 3_600);
    }
  }

  private record Load(String name, IdBatches batches, int callerCount) {}

  /** Has no {@code roost} if it measures Valkey. */
  private record Case(
      Load load,
      String name,
      CheckSession.Factory sessions,
      LongSupplier cpuMicros,
      @Nullable RoostTarget roost) {
    long readCounter(Metric metric) {
      return roost == null ? 0 : roost.readCounter(metric);
    }
  }

  private record Sample(
      double nanosPerId,
      double idsPerSecond,
      long missCount,
      long forwardedCount,
      long failureCount,
      double medianMicros) {}

  private final Settings settings;
  private final Consumer<String> progress;
  private final Query query;
  private final Map<Case, List<Sample>> samples = new LinkedHashMap<>();
  private final LongAdder wrongBatchCount = new LongAdder();
  private final Recorder pacedLatencyNanos = new Recorder(3);

  public ValkeyComparison(Settings settings, Consumer<String> progress) {
    this.settings = settings;
    this.progress = progress;
    var ids = new IdSpace(0, settings.idCount);
    var dataset = new Dataset(new DatasetSettings(settings.seed, Dataset.GLOBAL_COUNT + 1, 1, ids));
    var audience =
        new SyntheticSegment(
            Dataset.GLOBAL_COUNT,
            "audience",
            Shape.EVEN,
            settings.idCount / AUDIENCE_ID_DIVISOR,
            ids,
            settings.seed);
    query = Query.createExclusion(audience, dataset.getEuResidents(), dataset.getOptedOut());
  }

  /** Runs every case. {@code servers} maps a number of readers to their settings. */
  public void runCases(IntFunction<ServerSettings> servers, Path logDirectory) throws IOException {
    try (var oneFleet =
            new LocalFleet(servers.apply(1), null, logDirectory.resolve("one-reader"), progress);
        var valkey =
            new ValkeyServer(
                settings.program,
                oneFleet.findFreePort(),
                query,
                logDirectory.resolve("valkey.log"));
        var threeFleet =
            new LocalFleet(
                servers.apply(3), null, logDirectory.resolve("three-readers"), progress);
        var oneReader = new RoostTarget(oneFleet, query);
        var threeReaders = new RoostTarget(threeFleet, query)) {
      valkey.loadOperands();
      var shuffled =
          new Load("shuffled", new IdBatches(query, true, settings.seed), BATCH_CALLER_COUNT);
      var ordered =
          new Load("ordered", new IdBatches(query, false, settings.seed), BATCH_CALLER_COUNT);
      for (Load load : List.of(shuffled, ordered)) {
        addCase(
            new Case(
                load,
                "Valkey, BITFIELD_RO",
                _ -> valkey.openBatchSession(),
                valkey::readCpuMicros,
                null));
        addBatchCases(load, "1 reader", oneReader);
        addBatchCases(load, "3 readers", threeReaders);
      }
      var single = new Load("single", shuffled.batches, SINGLE_CHECK_CALLER_COUNT);
      addCase(
          new Case(
              single,
              "Valkey, GETBIT",
              _ -> valkey.openPipelineSession(),
              valkey::readCpuMicros,
              null));
      addRoostCase(single, "1 reader, native", _ -> oneReader.openSingleCheckSession(), oneReader);
      var paced = new Load("1,500/s", shuffled.batches, 1);
      addCase(
          new Case(
              paced,
              "Valkey, GETBIT",
              _ -> new PacedSession(valkey.openPipelineSession(), pacedLatencyNanos::recordValue),
              valkey::readCpuMicros,
              null));
      addRoostCase(
          paced,
          "1 reader, native",
          _ -> new PacedSession(oneReader.openSingleCheckSession(), pacedLatencyNanos::recordValue),
          oneReader);
      removeUnselectedCases();
      samples.keySet().forEach(this::fillCaches);
      for (int round = 1; round <= settings.roundCount; round++) {
        progress.accept("Round " + round + " of " + settings.roundCount);
        samples.forEach((each, results) -> {
          var _ = measureCase(each, WARM_UP);
          results.add(measureCase(each, settings.duration));
        });
      }
    }
  }

  private void addBatchCases(Load load, String name, RoostTarget roost) {
    addRoostCase(load, name + ", native", _ -> roost.openNativeSession(), roost);
    addRoostCase(load, name + ", HTTP", roost::openHttpSession, roost);
    addRoostCase(load, name + ", RESP", roost::openRespSession, roost);
  }

  private void addRoostCase(
      Load load, String name, CheckSession.Factory sessions, RoostTarget roost) {
    addCase(new Case(load, name, sessions, roost::readCpuMicros, roost));
  }

  /** Keeps Valkey's case of each load that has a selected one. */
  private void removeUnselectedCases() {
    List<Case> selected =
        samples.keySet().stream()
            .filter(each -> settings.caseFilter.matcher(each.load.name + " " + each.name).find())
            .toList();
    samples
        .keySet()
        .removeIf(each ->
            each.roost == null
                ? selected.stream().noneMatch(other -> other.load.equals(each.load))
                : !selected.contains(each));
  }

  private void addCase(Case added) {
    samples.put(added, new ArrayList<>());
  }

  /**
   * Repeats a case until it neither misses nor fails. The report shows it if that never happens.
   */
  private void fillCaches(Case filled) {
    long deadlineNanos = System.nanoTime() + MAX_CACHE_FILL_TIME.toNanos();
    Sample sample;
    do {
      sample = measureCase(filled, WARM_UP.multipliedBy(2));
    } while (sample.missCount + sample.failureCount > 0 && System.nanoTime() - deadlineNanos < 0);
  }

  private Sample measureCase(Case measured, Duration duration) {
    var idCount = new LongAdder();
    var failureCount = new LongAdder();
    long startMissCount = measured.readCounter(Metric.CACHE_MISSES);
    long startForwardedCount = measured.readCounter(Metric.FORWARDED_CHECKS);
    long startCpuMicros = measured.cpuMicros.getAsLong();
    long startNanos = System.nanoTime();
    var endNanos = startNanos + duration.toNanos();
    List<CompletableFuture<Void>> callers =
        IntStream.range(0, measured.load.callerCount)
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () -> runCaller(measured, index, endNanos, idCount, failureCount),
                    Thread.ofPlatform().daemon()::start))
            .toList();
    callers.forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuNanos = 1e3 * (measured.cpuMicros.getAsLong() - startCpuMicros);
    return new Sample(
        cpuNanos / idCount.doubleValue(),
        idCount.doubleValue() / seconds,
        measured.readCounter(Metric.CACHE_MISSES) - startMissCount,
        measured.readCounter(Metric.FORWARDED_CHECKS) - startForwardedCount,
        failureCount.sum(),
        pacedLatencyNanos.getIntervalHistogram().getValueAtPercentile(50) / 1e3);
  }

  private void runCaller(
      Case measured, int index, long endNanos, LongAdder idCount, LongAdder failureCount) {
    while (System.nanoTime() - endNanos < 0) {
      try (CheckSession session = measured.sessions.openSession(index)) {
        while (System.nanoTime() - endNanos < 0) {
          wrongBatchCount.add(measured.load.batches.checkNextBatch(session) ? 0 : 1);
          idCount.add(IdBatches.BATCH_SIZE);
        }
      } catch (IOException | RoostException | CompletionException failure) {
        failureCount.increment();
      }
    }
  }

  public boolean hasWrongAnswers() {
    return wrongBatchCount.sum() > 0;
  }

  /** Returns the medians over the rounds. Each ratio is to Valkey's figure in the same round. */
  public String formatReport() {
    var text =
        new StringBuilder(
            ROW_FORMAT.formatted(
                "Ids",
                "Server",
                "CPU ns/id (range)",
                "of Valkey",
                "1000 id/s",
                "Misses",
                "Forwarded",
                "Failed",
                "p50 us"));
    List<Sample> valkeySamples = List.of();
    for (var entry : samples.entrySet()) {
      List<Sample> results = entry.getValue();
      valkeySamples = entry.getKey().roost == null ? results : valkeySamples;
      List<Sample> reference = valkeySamples;
      double[] nanos = results.stream().mapToDouble(Sample::nanosPerId).sorted().toArray();
      double medianMicros = computeMedian(results.stream().mapToDouble(Sample::medianMicros));
      DoubleStream ratios =
          IntStream.range(0, results.size())
              .mapToDouble(
                  round -> results.get(round).nanosPerId / reference.get(round).nanosPerId);
      text.append(
          ROW_FORMAT.formatted(
              entry.getKey().load.name,
              entry.getKey().name,
              "%s (%s-%s)"
                  .formatted(
                      formatDecimal(computeMedian(Arrays.stream(nanos)), 0),
                      formatDecimal(nanos[0], 0),
                      formatDecimal(nanos[nanos.length - 1], 0)),
              Formats.formatRatio(computeMedian(ratios)),
              formatDecimal(
                  computeMedian(results.stream().mapToDouble(Sample::idsPerSecond)) / 1e3, 0),
              results.stream().mapToLong(Sample::missCount).sum(),
              results.stream().mapToLong(Sample::forwardedCount).sum(),
              results.stream().mapToLong(Sample::failureCount).sum(),
              medianMicros > 0 ? formatDecimal(medianMicros, 0) : ""));
    }
    return text.append("Batches with a wrong answer: ")
        .append(wrongBatchCount.sum())
        .append('\n')
        .toString();
  }

  private static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
