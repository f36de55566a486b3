package io.roost.bench.micro;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static org.roaringbitmap.RoaringBitmap.and;
import static org.roaringbitmap.RoaringBitmap.andCardinality;
import static org.roaringbitmap.RoaringBitmap.andNot;
import static org.roaringbitmap.RoaringBitmap.andNotCardinality;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.SegmentObject;
import io.roost.bitmap.SetExpression.Operand;
import io.roost.bitmap.SetExpression.Operation;
import io.roost.bitmap.SetOperator;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/** Counts {@code A AND B EXCLUDING C} and {@code A OR B OR C} over 2^32 ids on one thread. */
@State(Scope.Benchmark)
public class CountBenchmark extends BenchmarkDefaults {
  /** The densities of A, B and C in percent. */
  @Param({"47/47/47", "47/10/1", "1/1/0.1"})
  public String densities = "";

  private final ObjectCounter intersectionCounter =
      new ObjectCounter(
          new Operation(
              SetOperator.EXCLUDING,
              new Operation(SetOperator.AND, new Operand(0), new Operand(1)),
              new Operand(2)),
          3);
  private final ObjectCounter unionCounter = new ObjectCounter(SetOperator.OR, 3);
  private List<RoaringBitmap> sets = List.of();
  private List<SegmentObject> objects = List.of();

  /** The ways to evaluate the intersection with RoaringBitmap's pairwise operations. */
  public enum RoaringPlan {
    AB_FIRST,
    AC_FIRST,
    BC_FIRST,
    /** {@code |A AND B| - |B AND C AND A|}: an algebraic rewrite, beyond reordering. */
    SUBTRACTION
  }

  @State(Scope.Benchmark)
  public static class RoaringSettings {
    @Param public RoaringPlan plan = RoaringPlan.AB_FIRST;
  }

  @Setup
  public void generateSets() {
    String[] percents = densities.split("/", -1);
    sets =
        IntStream.range(0, 3)
            .mapToObj(i ->
                BenchmarkSets.generateUniformSet(
                    i, Double.parseDouble(percents[i]), Chunks.KEY_COUNT))
            .toList();
    objects = sets.stream().map(BenchmarkSets::convertToObject).toList();
    BenchmarkSets.checkCount(intersectRoost(), intersectRoaring(new RoaringSettings()));
    BenchmarkSets.checkCount(uniteRoost(), uniteRoaring());
  }

  @Benchmark
  public long intersectRoost() {
    return intersectionCounter.countIds(objects);
  }

  @Benchmark
  public long intersectRoaring(RoaringSettings settings) {
    RoaringBitmap a = sets.get(0);
    RoaringBitmap b = sets.get(1);
    RoaringBitmap c = sets.get(2);
    return Integer.toUnsignedLong(
        switch (settings.plan) {
          case AB_FIRST -> andNotCardinality(and(a, b), c);
          case AC_FIRST -> andCardinality(andNot(a, c), b);
          case BC_FIRST -> andCardinality(andNot(b, c), a);
          case SUBTRACTION -> andCardinality(a, b) - andCardinality(and(b, c), a);
        });
  }

  @Benchmark
  public long uniteRoost() {
    return unionCounter.countIds(objects);
  }

  @Benchmark
  public long uniteRoaring() {
    return Integer.toUnsignedLong(
        FastAggregation.orCardinality(sets.toArray(RoaringBitmap[]::new)));
  }

  /** The memory roofline: reads every byte of each operand, as three interleaved streams. */
  @Benchmark
  public long readMemory() {
    long sum = 0;
    for (SegmentObject object : objects) {
      MemorySegment memory = object.getBytes();
      long third = memory.byteSize() / 3 & -Long.BYTES;
      for (long offset = 0; offset < third; offset += Long.BYTES) {
        sum +=
            memory.get(JAVA_LONG_UNALIGNED, offset)
                ^ memory.get(JAVA_LONG_UNALIGNED, third + offset)
                ^ memory.get(JAVA_LONG_UNALIGNED, 2 * third + offset);
      }
    }
    return sum;
  }
}
