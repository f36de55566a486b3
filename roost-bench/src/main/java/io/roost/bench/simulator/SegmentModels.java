package io.roost.bench.simulator;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.simulation.cluster.ModelObject;
import java.util.List;

/** Derives the {@link ModelObject}s of a benchmark's segments. */
final class SegmentModels {
  private SegmentModels() {}

  /** Returns one object per segment, by segment index. */
  static List<ModelObject> createObjects(Dataset dataset) {
    return dataset.getSegments().parallelStream().map(SegmentModels::createObject).toList();
  }

  static ModelObject createObject(SyntheticSegment segment) {
    long cardinality = segment.getCardinality();
    int firstKey = getKey(segment, 0);
    int keySpan = getKey(segment, cardinality - 1) - firstKey + 1;
    var builder = new ModelObject.Builder((int) Math.min(cardinality, keySpan));
    boolean fillsEveryChunk = segment.getShape() == Shape.EVEN && cardinality >= 2L * keySpan;
    long rank = 0;
    for (int i = 0; rank < cardinality; i++) {
      int key = fillsEveryChunk ? firstKey + i : getKey(segment, rank);
      long endRank =
          fillsEveryChunk ? cardinality * (i + 1) / keySpan : findChunkEnd(segment, rank, key);
      builder.addChunk(key, (int) (endRank - rank), segment.getShape() == Shape.RUNS);
      rank = endRank;
    }
    return builder.build();
  }

  /** Returns the rank of the first member after the chunk {@code key}, by galloping. */
  private static long findChunkEnd(SyntheticSegment segment, long firstRank, int key) {
    long rank = firstRank;
    boolean isGrowing = true;
    for (long step = 1; step > 0; step = isGrowing ? step * 2 : step / 2) {
      boolean isInside =
          rank + step < segment.getCardinality() && getKey(segment, rank + step) == key;
      rank += isInside ? step : 0;
      isGrowing &= isInside;
    }
    return rank + 1;
  }

  private static int getKey(SyntheticSegment segment, long rank) {
    return (int) (segment.getMember(rank) >>> 16);
  }
}
