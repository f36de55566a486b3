package io.roost.bench.driver;

import io.roost.bench.workload.ChunkVisitor;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One version of a generated segment, as content to publish.
 *
 * @param afterLastChunk runs whenever the content has been written
 */
public record SyntheticIdSet(SyntheticSegment segment, long version, Runnable afterLastChunk)
    implements IdSet {
  public SyntheticIdSet(SyntheticSegment segment, long version) {
    this(segment, version, () -> {});
  }

  @Override
  public long getCardinality() {
    return segment.getCardinality(version);
  }

  @Override
  public void writeTo(ChunkSink sink) throws IOException {
    try {
      segment.visitChunks(version, new SinkAdapter(sink));
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    afterLastChunk.run();
  }

  private record SinkAdapter(ChunkSink sink) implements ChunkVisitor {
    @Override
    public void visitValues(int key, char[] values, int valueCount) {
      try {
        sink.writeValues(key, values, valueCount);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    @Override
    public void visitWords(int key, long[] words) {
      try {
        sink.writeWords(key, words);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
