package io.roost.reader.wire;

import io.netty.buffer.ByteBuf;
import io.roost.cache.BatchProber;
import io.roost.protocol.Expression;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.net.Connection;
import java.util.Arrays;

/**
 * The single checks of one read, which are probed together so that their memory accesses overlap.
 * One event loop owns an instance, and empties it before it decodes another connection.
 */
final class SingleCheckQueue {
  /** With {@link #MAX_OPERAND_COUNT}, bounds the replies that are written without back pressure. */
  private static final int MAX_FRAME_COUNT = 128;

  private static final int MAX_OPERAND_COUNT = 8;

  /** A frame with more merged checks gains nothing from others. A queue with more is full. */
  private static final int MAX_FRAME_ID_COUNT = BatchProber.MAX_ID_COUNT / 2;

  /** Continues with a frame of which the cache has not decided every check. */
  interface MissHandler {
    /** Handles a frame of one check again. */
    void repeatCheck(int frameOffset);

    /** Starts the checks of a merged frame whose results, from {@code offset} on, are unknown. */
    void startMergedMisses(
        int frameOffset,
        PreparedExpression prepared,
        ResolvedVersions versions,
        byte[] results,
        int offset);
  }

  private final BatchEvaluator evaluator;

  // By check.
  private final PreparedExpression[] expressions = new PreparedExpression[BatchProber.MAX_ID_COUNT];
  private final ResolvedVersions[] versions = new ResolvedVersions[BatchProber.MAX_ID_COUNT];
  private final int[] ids = new int[BatchProber.MAX_ID_COUNT];
  private final byte[] results = new byte[BatchProber.MAX_ID_COUNT];
  private int checkCount;

  // By frame.
  private final ReplyWriter[] writers = new ReplyWriter[MAX_FRAME_COUNT];
  private final int[] requestIds = new int[MAX_FRAME_COUNT];
  private final int[] frameOffsets = new int[MAX_FRAME_COUNT];
  private final int[] idCounts = new int[MAX_FRAME_COUNT];
  private int frameCount;

  SingleCheckQueue(BatchEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether the frame just read from {@code input} has others to be probed with. */
  boolean acceptsChecks(RequestFrame frame, PreparedExpression prepared, ByteBuf input) {
    int idCount = frame.getIdCount();
    return idCount > 0
        && idCount <= (frame.hasMergedChecks() ? MAX_FRAME_ID_COUNT : 1)
        && (frameCount > 0 || input.isReadable())
        && prepared.getExpression().getOperandCount() <= MAX_OPERAND_COUNT;
  }

  boolean isEmpty() {
    return frameCount == 0;
  }

  boolean isFull() {
    return frameCount == MAX_FRAME_COUNT || checkCount > MAX_FRAME_ID_COUNT;
  }

  void addChecks(
      RequestFrame frame,
      int frameOffset,
      PreparedExpression prepared,
      ResolvedVersions resolved,
      ReplyWriter writer) {
    int idCount = frame.getIdCount();
    frame.readIds(ids, checkCount);
    Arrays.fill(expressions, checkCount, checkCount + idCount, prepared);
    Arrays.fill(versions, checkCount, checkCount + idCount, resolved);
    checkCount += idCount;
    writers[frameCount] = writer;
    requestIds[frameCount] = frame.getRequestId();
    idCounts[frameCount] = idCount;
    frameOffsets[frameCount++] = frameOffset;
  }

  /** Answers the hits and returns their number. */
  int answerChecks(Connection connection, MissHandler missHandler) {
    int answeredFrameCount = frameCount;
    int hitCount = checkCount;
    clear();
    evaluator.checkAll(expressions, versions, ids, hitCount, results);
    for (int i = 0, offset = 0; i < answeredFrameCount; offset += idCounts[i++]) {
      int missCount = 0;
      for (int index = offset; index < offset + idCounts[i]; index++) {
        missCount += results[index] == Expression.UNKNOWN ? 1 : 0;
      }
      hitCount -= missCount;
      if (idCounts[i] == 1 && missCount == 1) {
        missHandler.repeatCheck(frameOffsets[i]);
        continue;
      }
      writers[i].writeContains(
          connection.getOutput(), requestIds[i], versions[offset], results, offset, idCounts[i]);
      if (missCount > 0) {
        missHandler.startMergedMisses(
            frameOffsets[i], expressions[offset], versions[offset], results, offset);
      }
    }
    return hitCount;
  }

  void clear() {
    frameCount = 0;
    checkCount = 0;
  }
}
