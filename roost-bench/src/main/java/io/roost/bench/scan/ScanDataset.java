package io.roost.bench.scan;

import io.roost.bench.driver.SyntheticIdSet;
import io.roost.bench.workload.ChunkVisitor;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The segments of the scan benchmark. */
final class ScanDataset {
  private static final int UNION_SIZE = 256;
  private static final int UNION_MEDIAN_CARDINALITY = 10_000;
  private static final int CLUSTERED_CARDINALITY = 1_000;

  /** Counts over three segments as large as {@code high-value}. No two share a segment. */
  final List<Query> largeQueries = new ArrayList<>();

  /** Segments with the shapes and log-normal sizes of the check workloads. */
  final List<SyntheticSegment> unionSegments;

  final SyntheticSegment clusteredSegment;

  ScanDataset(long seed, long idCount, int largeQueryCount) {
    var idSpace = new IdSpace(0, idCount);
    int index = Dataset.GLOBAL_COUNT + UNION_SIZE;
    var dataset = new Dataset(new DatasetSettings(seed, index, UNION_MEDIAN_CARDINALITY, idSpace));
    unionSegments = dataset.getOtherSegments();
    clusteredSegment =
        new SyntheticSegment(
            index++, "clustered", Shape.CLUSTERED, CLUSTERED_CARDINALITY, idSpace, seed);
    for (int i = 0; i < largeQueryCount; i++) {
      largeQueries.add(
          Query.createExclusion(
              dataset.createLargestSegment(index++, "large-a" + i),
              dataset.createLargestSegment(index++, "large-b" + i),
              dataset.createLargestSegment(index++, "large-c" + i)));
    }
  }

  void publishSegments(StoreLocation location) {
    var segments = new ArrayList<>(unionSegments);
    segments.add(clusteredSegment);
    largeQueries.forEach(query -> segments.addAll(0, query.operands()));
    try (ObjectStore store = location.open();
        var publisher = new Publisher(store)) {
      StorageEnvironment.SYSTEM.forEachInParallel(
          segments,
          4,
          segment -> publisher.publishSegment(segment.getName(), new SyntheticIdSet(segment, 1)));
    }
  }

  /** Computes the cardinality of the union of {@link #unionSegments} with RoaringBitmap. */
  long countUnion() {
    var union = new RoaringBitmap();
    for (SyntheticSegment segment : unionSegments) {
      var ids = new RoaringBitmap();
      segment.visitChunks(
          1,
          new ChunkVisitor() {
            @Override
            public void visitValues(int key, char[] values, int valueCount) {
              for (int i = 0; i < valueCount; i++) {
                ids.add((key << 16) | values[i]);
              }
            }

            @Override
            public void visitWords(int key, long[] words) {
              BitSet.valueOf(words).stream().forEach(value -> ids.add((key << 16) | value));
            }
          });
      union.or(ids);
    }
    return union.getLongCardinality();
  }
}
