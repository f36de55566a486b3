package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Principal;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import org.jspecify.annotations.Nullable;

/** Decodes and dispatches the commands of one RESP connection. */
final class RespSession implements Session {
  private static final int MAX_QUEUED_REPLIES = 1024;
  private static final int MAX_QUEUED_BYTES = 64 << 10;
  private static final byte[] GETBIT = "getbit".getBytes(UTF_8);
  private static final byte[] SISMEMBER = "sismember".getBytes(UTF_8);
  private static final String BACKLOG_MESSAGE =
      "Too many replies are unread: send shorter pipelines";

  private final RespFrontEnd frontEnd;
  private final Connection connection;
  private final ReplyQueue replies;
  private final ConnectionCommands connectionCommands;

  /** Misses of one pipeline overlap. Its scans run one at a time, or most would be refused. */
  private boolean hasQueuedScan;

  private @Nullable SkippedCommand skippedCommand;

  private boolean hasInvalidCommand;
  private boolean isRefusingBacklog;

  /** The commands after those in {@code replies} whose refusals are not yet written. */
  private long refusedCommandCount;

  RespSession(RespFrontEnd frontEnd, Connection connection) {
    this.frontEnd = frontEnd;
    this.connection = connection;
    this.connectionCommands = new ConnectionCommands(frontEnd.services);
    this.replies = new ReplyQueue(connection, frontEnd.services, connectionCommands::checkStore);
  }

  @Override
  public void decode(ByteBuf input) {
    if (isBlocked()) {
      return;
    }
    hasQueuedScan = false;
    frontEnd.evaluator.startRead();
    RespCommand command = frontEnd.command;
    byte[] bytes = frontEnd.copyInput(input);
    int length = input.readableBytes();
    int position = 0;
    try {
      if (skippedCommand != null) {
        position = skippedCommand.skipBytes(command, bytes, length);
        if (!skippedCommand.isComplete()) {
          return;
        }
        skippedCommand = null;
      }
      if (isRefusingBacklog) {
        while (position < length && command.parse(bytes, position, length)) {
          position = command.getEnd();
          refusedCommandCount++;
        }
        return;
      }
      do {
        Principal principal = connectionCommands.findPrincipal();
        int checksEnd =
            principal != null && !frontEnd.services.storeIdentity().isRestoreRunning()
                ? frontEnd.pipeline.addChecks(bytes, position, length, principal, replies)
                : position;
        if (checksEnd > position) {
          position = checksEnd;
        } else if (command.parse(bytes, position, length) && executeCommand(command)) {
          position = command.getEnd();
        } else {
          break;
        }
      } while (position < length && !isBlocked() && connection.isWritable());
    } catch (RoostException framingError) {
      writeDeferredReplies();
      if (replies.getSize() == 0 || isRefusingBacklog) {
        throw framingError;
      }
      // The command is parsed again after the earlier replies, so its error cannot replace one.
      hasInvalidCommand = true;
    } finally {
      input.skipBytes(position);
    }
  }

  @Override
  public boolean refusePartialRequest(ByteBuf input, RoostException error) {
    RespCommand command = frontEnd.command;
    byte[] bytes = frontEnd.copyInput(input);
    int length = input.readableBytes();
    if (isSkippingRequest() || bytes[0] != '*' || command.parse(bytes, 0, length)) {
      return false;
    }
    int argumentCount = command.parseHeader('*', bytes, 0, length);
    if (argumentCount == RespCommand.INCOMPLETE) {
      return false;
    }
    skippedCommand = new SkippedCommand(command.getEnd(), argumentCount);
    input.skipBytes(skippedCommand.skipBytes(command, bytes, length));
    writeDeferredReplies();
    replies.addError(error);
    return true;
  }

  @Override
  public boolean isSkippingRequest() {
    return skippedCommand != null;
  }

  @Override
  public void writeDeferredReplies() {
    frontEnd.pipeline.answerChecks();
    if (isRefusingBacklog && replies.getSize() == 0 && connection.isWritable()) {
      var refusal = Overload.createRefusal(BACKLOG_MESSAGE);
      for (; refusedCommandCount > 0 && connection.isWritable(); refusedCommandCount--) {
        replies.addError(refusal);
      }
      isRefusingBacklog = refusedCommandCount > 0;
    }
  }

  /** redis-py and Jedis send a whole pipeline before they read, so back pressure deadlocks. */
  @Override
  public boolean needsReplyBacklog() {
    return true;
  }

  @Override
  public boolean hasClientsThatKeepPartialReplies() {
    return true;
  }

  @Override
  public boolean canSendDelayedReplies() {
    return frontEnd.services.resolver().isReady();
  }

  /** A count of refused commands takes no memory, and lets the client finish sending. */
  @Override
  public void handleWriteStall() {
    isRefusingBacklog |= !connection.isWritable();
  }

  @Override
  public boolean isRefusingBacklog() {
    return isRefusingBacklog;
  }

  /** Returns false if the command must be offered again after the queued replies are written. */
  private boolean executeCommand(RespCommand command) {
    Principal principal = connectionCommands.findPrincipal();
    try {
      if (command.getArgumentCount() == 3
          && principal != null
          && (command.hasName(GETBIT) || command.hasName(SISMEMBER))) {
        frontEnd.services.storeIdentity().checkRestoreFinished();
        frontEnd.pipeline.addCheck(command, principal, replies);
        return true;
      }
      return executeOtherCommand(command, principal);
    } catch (RoostException error) {
      writeDeferredReplies();
      replies.addError(error);
      return true;
    }
  }

  private boolean executeOtherCommand(RespCommand command, @Nullable Principal principal) {
    writeDeferredReplies();
    if (command.getKeyword(0).equals("QUIT")) {
      if (replies.getSize() == 0) {
        replies.addReply(RespEncoding.encodeLine("+OK"));
        connection.closeAfterFlush();
      }
      return false;
    }
    int protocolVersion = connectionCommands.getProtocolVersion();
    if (principal != null
        && frontEnd.queries.startScan(command, principal, replies, protocolVersion)) {
      hasQueuedScan = true;
    } else if (principal == null
        || !frontEnd.queries.startCheck(command, principal, replies, protocolVersion)) {
      replies.addReply(connectionCommands.executeCommand(command));
    }
    return true;
  }

  @Override
  public boolean isBlocked() {
    int size = replies.getSize();
    return size > 0
        && !isRefusingBacklog
        && (hasQueuedScan
            || hasInvalidCommand
            || size >= MAX_QUEUED_REPLIES
            || replies.getRetainedBytes() >= MAX_QUEUED_BYTES);
  }

  @Override
  public int getRetainedBytes() {
    return replies.getRetainedBytes();
  }

  /** The client reads the error as the reply to its oldest unanswered command. */
  @Override
  public void writeFatalError(RoostException error) {
    writeDeferredReplies();
    frontEnd.services.requestMetrics().recordError(error);
    connection.getOutput().writeBytes(RespEncoding.encodeError(error));
  }

  @Override
  public void close() {
    writeDeferredReplies();
    replies.cancelAll();
  }
}
