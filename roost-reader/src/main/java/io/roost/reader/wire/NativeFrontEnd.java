package io.roost.reader.wire;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.service.ReaderServices;
import java.util.concurrent.Semaphore;

/** The scratch state that the native connections of one event loop share. */
public final class NativeFrontEnd {
  static final int MAX_PENDING_REPLIES = 8192;

  final ReaderServices services;
  final BatchEvaluator evaluator;
  final SingleCheckQueue singleChecks;
  final ReplyWriter replies;
  final ReplyWriter repliesWithTags;
  final RequestFrame frame = new RequestFrame();
  final int[] ids = new int[Ids.MAX_BATCH_SIZE];
  final byte[] results = new byte[Ids.MAX_BATCH_SIZE];

  /** Bounds the replies that are complete but wait for this event loop, as well as running ones. */
  final Semaphore pendingReplies = new Semaphore(MAX_PENDING_REPLIES);

  private final byte[] expressionBytes = new byte[Expression.MAX_LENGTH];
  private final long[] versions = new long[Expression.MAX_OPERANDS];
  private final long[] tags = new long[Expression.MAX_OPERANDS];
  private final RequestedVersions exactVersions =
      RequestedVersions.exactly(versions).withTags(tags);
  private final RequestedVersions minimumVersions =
      RequestedVersions.atLeast(versions).withTags(tags);

  public NativeFrontEnd(ReaderServices services, BatchEvaluator evaluator) {
    this.services = services;
    this.evaluator = evaluator;
    this.singleChecks = new SingleCheckQueue(evaluator);
    this.replies =
        new ReplyWriter(
            () -> services.fleet().getAssignment().getAssignment().epoch(),
            services.fills()::isStoreStalled);
    this.repliesWithTags = replies.withTags();
  }

  public Session createSession(Connection connection) {
    return new NativeSession(this, connection);
  }

  /** Returns the expression of the current frame, which lies in {@code input}. */
  PreparedExpression prepareExpression(ByteBuf input) {
    input.getBytes(frame.getExpressionOffset(), expressionBytes, 0, frame.getExpressionLength());
    return services.checks().prepare(expressionBytes, 0, frame.getExpressionLength());
  }

  /** Returns the versions of the current frame, valid until the next call. */
  RequestedVersions readVersions(PreparedExpression prepared) {
    for (int index = 0; index < prepared.getExpression().getSegmentCount(); index++) {
      versions[index] = Arguments.checkRange("version", frame.getVersion(index), 0, Long.MAX_VALUE);
      tags[index] = versions[index] == 0 ? TaggedVersion.NO_TAG : frame.getTag(index);
    }
    return frame.hasExactVersions() ? exactVersions : minimumVersions;
  }
}
