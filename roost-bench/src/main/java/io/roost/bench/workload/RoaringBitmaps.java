package io.roost.bench.workload;

import java.util.Arrays;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.RoaringBitmap;

/** Converts generated segments for the RoaringBitmap library. */
public final class RoaringBitmaps {
  private RoaringBitmaps() {}

  public static RoaringBitmap createBitmap(SyntheticSegment segment, long version) {
    var ids = new RoaringBitmap();
    segment.visitChunks(version, new BitmapAppender(ids));
    return ids;
  }

  private record BitmapAppender(RoaringBitmap ids) implements ChunkVisitor {
    private static final int MAX_ARRAY_CARDINALITY = 4_096;
    private static final int UNKNOWN_CARDINALITY = -1;

    @Override
    public void visitValues(int key, char[] values, int valueCount) {
      var array = new ArrayContainer(Arrays.copyOf(values, valueCount));
      ids.append(
          (char) key, valueCount > MAX_ARRAY_CARDINALITY ? array.toBitmapContainer() : array);
    }

    @Override
    public void visitWords(int key, long[] words) {
      ids.append(
          (char) key, new BitmapContainer(words.clone(), UNKNOWN_CARDINALITY).repairAfterLazy());
    }
  }
}
