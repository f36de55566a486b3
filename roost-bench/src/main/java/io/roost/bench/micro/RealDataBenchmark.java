package io.roost.bench.micro;

import io.roost.bitmap.SegmentObject;
import io.roost.bitmap.SetOperator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Scanner;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/** Counts over an archive of RoaringBitmap/real-roaring-datasets: adjacent pairs and all sets. */
@State(Scope.Benchmark)
public class RealDataBenchmark extends BenchmarkDefaults {
  /** The path of a ZIP file whose entries each hold one set as comma-separated ids. */
  @Param("census1881.zip")
  public String archive = "";

  private final List<RoaringBitmap> sets = new ArrayList<>();
  private List<SegmentObject> objects = List.of();

  @State(Scope.Benchmark)
  public static class PairSettings {
    @Param public SetOperator operator = SetOperator.AND;
  }

  @Setup
  public void loadSets() throws IOException {
    Comparator<ZipEntry> numericOrder =
        Comparator.<ZipEntry>comparingInt(entry -> entry.getName().length())
            .thenComparing(ZipEntry::getName);
    try (var zip = new ZipFile(archive)) {
      for (ZipEntry entry : zip.stream().sorted(numericOrder).toList()) {
        try (var scanner = new Scanner(zip.getInputStream(entry), StandardCharsets.US_ASCII)) {
          var set = new RoaringBitmap();
          scanner
              .useDelimiter("[,\\s]+")
              .tokens()
              .forEach(id -> set.add(Integer.parseUnsignedInt(id)));
          set.runOptimize();
          sets.add(set);
        }
      }
    }
    objects = sets.stream().map(BenchmarkSets::convertToObject).toList();
    var settings = new PairSettings();
    for (SetOperator operator : SetOperator.values()) {
      settings.operator = operator;
      BenchmarkSets.checkCount(countPairsRoost(settings), countPairsRoaring(settings));
    }
    BenchmarkSets.checkCount(uniteAllRoost(), uniteAllRoaring());
  }

  @Benchmark
  public long countPairsRoost(PairSettings settings) {
    var counter = new ObjectCounter(settings.operator, 2);
    long sum = 0;
    for (int i = 1; i < objects.size(); i++) {
      sum += counter.countIds(objects.subList(i - 1, i + 1));
    }
    return sum;
  }

  @Benchmark
  public long countPairsRoaring(PairSettings settings) {
    long sum = 0;
    for (int i = 1; i < sets.size(); i++) {
      RoaringBitmap left = sets.get(i - 1);
      RoaringBitmap right = sets.get(i);
      sum +=
          switch (settings.operator) {
            case AND -> RoaringBitmap.andCardinality(left, right);
            case OR -> RoaringBitmap.orCardinality(left, right);
            case XOR -> RoaringBitmap.xorCardinality(left, right);
            case EXCLUDING -> RoaringBitmap.andNotCardinality(left, right);
          };
    }
    return sum;
  }

  @Benchmark
  public long uniteAllRoost() {
    return new ObjectCounter(SetOperator.OR, objects.size()).countIds(objects);
  }

  @Benchmark
  public long uniteAllRoaring() {
    return FastAggregation.orCardinality(sets.toArray(RoaringBitmap[]::new));
  }
}
