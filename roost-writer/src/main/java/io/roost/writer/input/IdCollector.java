package io.roost.writer.input;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSetBuilder;
import java.util.concurrent.atomic.AtomicLong;

/** Receives the ids of all parts of one read. Thread-safe. */
final class IdCollector implements ChunkSink {
  static final int MAX_DECODER_BYTES = 192 << 20;
  static final int MAX_FOOTER_BYTES = 64 << 20;

  // A part acquires its leases in this order.
  final BufferLimit zstdWindows;
  final BufferLimit parquetFooters;
  final BufferLimit parquetDecoders;

  private final IdSetBuilder builder;
  private final AtomicLong rowCount = new AtomicLong();
  private final ReadListener listener;

  IdCollector(ReadListener listener) {
    this.listener = listener;
    zstdWindows = new BufferLimit(MAX_DECODER_BYTES, listener);
    parquetFooters = new BufferLimit(MAX_FOOTER_BYTES, listener);
    parquetDecoders = new BufferLimit(MAX_DECODER_BYTES, listener);
    builder = new IdSetBuilder();
  }

  /** Creates a view of {@code total} that also counts its own rows. */
  IdCollector(IdCollector total) {
    listener =
        new ReadListener() {
          @Override
          public void addRows(long count) {
            total.countRows(count);
          }

          @Override
          public void addChunk(long count) {
            total.countChunk(count);
          }
        };
    zstdWindows = total.zstdWindows;
    parquetFooters = total.parquetFooters;
    parquetDecoders = total.parquetDecoders;
    builder = total.builder;
  }

  long getRowCount() {
    return rowCount.get();
  }

  void addIds(int[] ids, int count) {
    countRows(count);
    builder.addAll(ids, 0, count);
  }

  @Override
  public void writeWords(int key, long[] words) {
    countChunk(Chunks.countBits(words));
    builder.addWords(key, words);
  }

  @Override
  public void writeValues(int key, char[] values, int count) {
    countChunk(count);
    builder.addValues(key, values, count);
  }

  private void countRows(long count) {
    listener.addRows(count);
    rowCount.addAndGet(count);
  }

  private void countChunk(long count) {
    listener.addChunk(count);
    rowCount.addAndGet(count);
  }

  InputIds build() {
    return new InputIds(builder.build(), rowCount.get());
  }
}
