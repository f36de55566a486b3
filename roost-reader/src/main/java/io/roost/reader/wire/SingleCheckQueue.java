package io.roost.reader.wire;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Expression;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.net.Connection;
import java.util.function.IntConsumer;

/**
 * The single checks of one read, which are probed together so that their memory accesses overlap.
 * One event loop owns an instance, and empties it before it decodes another connection.
 */
final class SingleCheckQueue {
  /** With {@link #MAX_SEGMENT_COUNT}, bounds the replies that are written without back pressure. */
  private static final int CAPACITY = 128;

  private static final int MAX_SEGMENT_COUNT = 8;

  private final BatchEvaluator evaluator;
  private final PreparedExpression[] expressions = new PreparedExpression[CAPACITY];
  private final ResolvedVersions[] versions = new ResolvedVersions[CAPACITY];
  private final ReplyWriter[] writers = new ReplyWriter[CAPACITY];
  private final int[] ids = new int[CAPACITY];
  private final int[] requestIds = new int[CAPACITY];
  private final int[] frameOffsets = new int[CAPACITY];
  private final byte[] results = new byte[CAPACITY];
  private int count;

  SingleCheckQueue(BatchEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether the frame just read from {@code input} has others to be probed with. */
  boolean acceptsCheck(RequestFrame frame, PreparedExpression prepared, ByteBuf input) {
    return frame.getIdCount() == 1
        && (count > 0 || input.isReadable())
        && prepared.getExpression().getSegmentCount() <= MAX_SEGMENT_COUNT;
  }

  boolean isEmpty() {
    return count == 0;
  }

  boolean isFull() {
    return count == CAPACITY;
  }

  void addCheck(
      RequestFrame frame,
      int frameOffset,
      PreparedExpression prepared,
      ResolvedVersions resolved,
      ReplyWriter writer) {
    expressions[count] = prepared;
    versions[count] = resolved;
    writers[count] = writer;
    ids[count] = frame.getId(0);
    requestIds[count] = frame.getRequestId();
    frameOffsets[count++] = frameOffset;
  }

  /**
   * Answers the hits and returns their number. {@code missHandler} gets the offset of each other
   * check's frame.
   */
  int answerChecks(Connection connection, IntConsumer missHandler) {
    int checkCount = count;
    count = 0;
    evaluator.checkAll(expressions, versions, ids, checkCount, results);
    int hitCount = 0;
    for (int i = 0; i < checkCount; i++) {
      if (results[i] == Expression.UNKNOWN) {
        missHandler.accept(frameOffsets[i]);
      } else {
        boolean isMember = results[i] == Expression.TRUE;
        writers[i].writeContains(connection.getOutput(), requestIds[i], versions[i], isMember);
        hitCount++;
      }
    }
    return hitCount;
  }

  void clear() {
    count = 0;
  }
}
