package io.roost.bench.micro;

import io.roost.bitmap.ChunkEvaluator;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.Page;
import io.roost.bitmap.SegmentObject;
import io.roost.bitmap.SetExpression;
import io.roost.bitmap.SetOperator;
import java.util.List;
import java.util.stream.IntStream;

/** Drives a {@link ChunkEvaluator} over whole objects in memory, with no planning or I/O. */
final class ObjectCounter {
  private final ChunkEvaluator evaluator;

  ObjectCounter(SetExpression expression, int operandCount) {
    evaluator = new ChunkEvaluator(expression, operandCount);
  }

  /** Applies one operator to all operands. */
  ObjectCounter(SetOperator operator, int operandCount) {
    this(
        new SetExpression.Operation(
            operator,
            IntStream.range(0, operandCount)
                .<SetExpression>mapToObj(SetExpression.Operand::new)
                .toList()),
        operandCount);
  }

  long countIds(List<SegmentObject> operands) {
    var cursors = new Cursor[operands.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] = new Cursor(operands.get(i));
    }
    long count = 0;
    for (int key = 0; key < Chunks.KEY_COUNT; ) {
      evaluator.setKey(key);
      for (int i = 0; i < cursors.length; i++) {
        Cursor cursor = cursors[i];
        if (cursor.key == key) {
          evaluator.setOperand(i, cursor.object.getBytes(), cursor.pageOffset, cursor.chunkIndex);
        } else {
          evaluator.setEmptyOperand(i);
        }
      }
      count += evaluator.count();
      // Advancing before the count would read the next page's header ahead of the stream.
      int nextKey = Chunks.KEY_COUNT;
      for (Cursor cursor : cursors) {
        if (cursor.key == key) {
          cursor.advanceChunk();
        }
        nextKey = Math.min(nextKey, cursor.key);
      }
      key = nextKey;
    }
    return count;
  }

  private static final class Cursor {
    final SegmentObject object;
    int nextPageIndex;
    int pageOffset;
    int chunkCount;
    int chunkIndex = -1;
    int key;

    Cursor(SegmentObject object) {
      this.object = object;
      advanceChunk();
    }

    void advanceChunk() {
      if (++chunkIndex == chunkCount) {
        if (nextPageIndex == object.getDirectory().getPageCount()) {
          key = Chunks.KEY_COUNT;
          return;
        }
        pageOffset = object.getDirectory().getOffset(nextPageIndex++);
        chunkCount = Page.getChunkCount(object.getBytes(), pageOffset);
        chunkIndex = 0;
      }
      key = Page.getKey(object.getBytes(), pageOffset, chunkIndex);
    }
  }
}
