package io.roost.bench.micro;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.ObjectEncoder;
import io.roost.bitmap.RoaringDecoder;
import io.roost.bitmap.RoaringEncoder;
import io.roost.bitmap.SegmentObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.roaringbitmap.RoaringBitmap;

/** Probes, imports and exports one evenly spread set of 40,000 chunks. */
@State(Scope.Thread)
public class ObjectBenchmark extends BenchmarkDefaults {
  private static final int KEY_COUNT = 40_000;

  /** The share of ids that are members. 76.3 percent is 2 billion ids. */
  @Param({"76.3", "2", "0.1", "0.002"})
  public double percent;

  private final SplittableRandom random = new SplittableRandom(1);
  private RoaringBitmap set = new RoaringBitmap();
  private SegmentObject object = BenchmarkSets.convertToObject(set);
  private byte[] portableBytes = {};

  @Setup
  public void generateSet() throws IOException {
    set = BenchmarkSets.generateUniformSet(0, percent, KEY_COUNT);
    object = BenchmarkSets.convertToObject(set);
    var output = new ByteArrayOutputStream();
    RoaringEncoder.encode(object, output);
    portableBytes = output.toByteArray();
    BenchmarkSets.checkCount(importPortableRoaring().cardinality(), set.getLongCardinality());
  }

  @Benchmark
  @OutputTimeUnit(TimeUnit.NANOSECONDS)
  public boolean probeRoost() {
    return object.contains(generateId());
  }

  @Benchmark
  @OutputTimeUnit(TimeUnit.NANOSECONDS)
  public boolean probeRoaring() {
    return set.contains(generateId());
  }

  @Benchmark
  public ObjectDescriptor importPortableRoaring() throws IOException {
    var encoder = new ObjectEncoder(OutputStream.nullOutputStream());
    RoaringDecoder.decode(new ByteArrayInputStream(portableBytes), encoder);
    return encoder.finish();
  }

  @Benchmark
  public void exportPortableRoaring() throws IOException {
    RoaringEncoder.encode(object, OutputStream.nullOutputStream());
  }

  private int generateId() {
    return (int) ((Integer.toUnsignedLong(random.nextInt()) * KEY_COUNT) >>> 16);
  }
}
