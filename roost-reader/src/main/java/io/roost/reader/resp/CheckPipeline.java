package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Expression;
import io.roost.protocol.Principal;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RoostException;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.check.CheckEngine;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.net.Connection;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics;
import io.roost.reader.service.RequestMetrics.Operation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the single-id checks of pipelines, from any connections of one event loop, and answers
 * them together, so that their DRAM accesses overlap. Hits allocate nothing.
 */
final class CheckPipeline {
  private static final int CAPACITY = 256;
  private static final String REPLY_TEMPLATE = ":0\r\n";

  private final CheckEngine engine;
  private final BatchEvaluator evaluator;
  private final RequestMetrics metrics;
  private final PreparedExpression[] expressions = new PreparedExpression[CAPACITY];
  private final @Nullable ResolvedVersions[] versions = new ResolvedVersions[CAPACITY];
  private final int[] ids = new int[CAPACITY];
  private final byte[] results = new byte[CAPACITY];
  private final byte[] replyBytes = REPLY_TEMPLATE.repeat(CAPACITY).getBytes(UTF_8);
  private final CheckCommand checkCommand = new CheckCommand();
  private int count;

  // A run is the consecutive checks of one connection.
  private final ReplyQueue[] runReplies = new ReplyQueue[CAPACITY];
  private final int[] runEnds = new int[CAPACITY];
  private int runCount;

  CheckPipeline(ReaderServices services, BatchEvaluator evaluator) {
    this.engine = services.checks();
    this.metrics = services.requestMetrics();
    this.evaluator = evaluator;
  }

  /**
   * Adds the checks that start at {@code start}, until the pipeline is full or another command
   * follows, and returns the offset after them. {@code bytes} needs {@link
   * CheckCommand#PADDING_BYTES} after {@code limit}.
   */
  int addChecks(byte[] bytes, int start, int limit, Principal principal, ReplyQueue replies) {
    CheckCommand command = checkCommand;
    PreparedExpression expression = null;
    int keyOffset = 0;
    int keyEnd = 0;
    int position = start;
    while (count < CAPACITY && position < limit && command.parse(bytes, position, limit)) {
      int offset = command.getKeyOffset();
      int end = offset + command.getKeyLength();
      if (expression == null || !Arrays.equals(bytes, keyOffset, keyEnd, bytes, offset, end)) {
        try {
          expression = engine.prepare(bytes, offset, end - offset).authorizeRead(principal);
        } catch (RoostException _) {
          break; // The caller passes the command to addCheck, which reports the error.
        }
        keyOffset = offset;
        keyEnd = end;
      }
      appendCheck(expression, command.getId(), replies);
      position = command.getEnd();
    }
    if (count == CAPACITY) {
      answerChecks();
    }
    return position;
  }

  /** Adds a command of the form {@code NAME expression id}, or throws its refusal. */
  void addCheck(RespCommand command, Principal principal, ReplyQueue replies) {
    appendCheck(
        engine
            .prepare(command.getBytes(), command.getOffset(1), command.getLength(1))
            .authorizeRead(principal),
        command.getId(2),
        replies);
    if (count == CAPACITY) {
      answerChecks();
    }
  }

  private void appendCheck(PreparedExpression expression, int id, ReplyQueue replies) {
    if (runCount == 0 || !replies.equals(runReplies[runCount - 1])) {
      runReplies[runCount++] = replies;
    }
    expressions[count] = expression;
    ids[count++] = id;
    runEnds[runCount - 1] = count;
  }

  /** Answers the checks added so far. Call it before any other reply is added. */
  void answerChecks() {
    if (count == 0) {
      return;
    }
    try {
      long startNanos = System.nanoTime();
      evaluator.resolveAll(expressions, count, versions);
      evaluator.checkAll(expressions, versions, ids, count, results);
      int hitCount = 0;
      for (int run = 0; run < runCount; run++) {
        hitCount += answerRun(runReplies[run], run == 0 ? 0 : runEnds[run - 1], runEnds[run]);
      }
      metrics.recordLatency(Operation.CHECK, startNanos, hitCount);
    } catch (RuntimeException | OutOfMemoryError failure) {
      // A client that lacks one reply would match all later ones to the wrong commands.
      for (int run = 0; run < runCount; run++) {
        runReplies[run].getConnection().handleFailure(failure);
      }
    } finally {
      count = 0;
      runCount = 0;
    }
  }

  /** Returns the number of hits. */
  private int answerRun(ReplyQueue replies, int start, int end) {
    int hitCount =
        replies.getSize() == 0 ? writeLeadingHits(replies.getConnection(), start, end) : 0;
    for (int index = start + hitCount; index < end; index++) {
      if (results[index] == Expression.UNKNOWN) {
        replies.addPendingReply(
            Operation.CHECK,
            engine.check(replies.createContext(RequestClass.CHECK), expressions[index], ids[index]),
            result -> RespEncoding.encodeInteger(result.isMember(0) ? 1 : 0));
      } else {
        replies.addMember(results[index] == Expression.TRUE);
        hitCount++;
      }
    }
    return hitCount;
  }

  private int writeLeadingHits(Connection connection, int start, int end) {
    int hitCount = 0;
    for (; start + hitCount < end && results[start + hitCount] != Expression.UNKNOWN; hitCount++) {
      replyBytes[REPLY_TEMPLATE.length() * hitCount + 1] = (byte) ('0' + results[start + hitCount]);
    }
    if (hitCount > 0) {
      connection.getOutput().writeBytes(replyBytes, 0, REPLY_TEMPLATE.length() * hitCount);
    }
    return hitCount;
  }
}
