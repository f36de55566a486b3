package io.roost.reader.resp;

import static io.roost.reader.resp.RespEncoding.encodeInteger;
import static io.roost.reader.resp.RespEncoding.encodeMembers;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Principal;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.check.CheckResult;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.reader.service.ScanRunner;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The RESP queries that {@link CheckPipeline} does not answer. */
final class QueryCommands {
  private final ReaderServices services;
  private final BatchEvaluator evaluator;
  private final int[] ids = new int[Ids.MAX_BATCH_SIZE];

  QueryCommands(ReaderServices services, BatchEvaluator evaluator) {
    this.services = services;
    this.evaluator = evaluator;
  }

  /** Starts a membership command, or returns false for any other command. */
  boolean startCheck(
      RespCommand command, Principal principal, ReplyQueue replies, int protocolVersion) {
    switch (command.getKeyword(0)) {
      // CheckPipeline answers these unless the argument count is wrong.
      case "GETBIT", "SISMEMBER" -> command.checkArgumentCount(2, 2);
      case "SMISMEMBER" -> checkIds(command, principal, replies, false, (members, _) -> members);
      case "ROOST.CONTAINS" -> {
        boolean hasTags = requestsTags(command);
        checkIds(
            command,
            principal,
            replies,
            hasTags,
            (members, versions) -> appendVersions(members, versions, hasTags, protocolVersion));
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Starts a counting command, or returns false for any other command. */
  boolean startScan(
      RespCommand command, Principal principal, ReplyQueue replies, int protocolVersion) {
    switch (command.getKeyword(0)) {
      case "SCARD" ->
          replies.addPendingReply(
              Operation.SCAN,
              countMembers(command, principal, replies, 1),
              count -> encodeInteger(count.value()));
      case "BITCOUNT" ->
          replies.addPendingReply(
              Operation.SCAN,
              countMembers(command, principal, replies, 4),
              count -> encodeInteger(count.value()));
      case "ROOST.COUNT" -> {
        boolean hasTags = requestsTags(command);
        int argumentCount = hasTags ? 2 : 1;
        command.checkArgumentCount(argumentCount, argumentCount);
        replies.addPendingReply(
            Operation.SCAN,
            services
                .scans()
                .countMembers(
                    replies.createContext(RequestClass.SCAN),
                    prepareKey(command, principal, 1).getExpression(),
                    IdRange.ALL),
            count ->
                appendVersions(
                    encodeInteger(count.value()), count.versions(), hasTags, protocolVersion));
      }
      case "SINTERCARD" -> startIntersection(command, principal, replies);
      case "EXISTS" ->
          replies.addPendingReply(
              Operation.OTHER,
              countExistingKeys(command, principal, replies),
              RespEncoding::encodeInteger);
      default -> {
        return false;
      }
    }
    return true;
  }

  private PreparedExpression prepareKey(RespCommand command, Principal principal, int index) {
    services.storeIdentity().checkRestoreFinished();
    return services
        .checks()
        .prepare(command.getBytes(), command.getOffset(index), command.getLength(index))
        .authorizeRead(principal);
  }

  private static boolean requestsTags(RespCommand command) {
    int lastIndex = command.getArgumentCount() - 1;
    return lastIndex > 1 && command.getKeyword(lastIndex).equals("WITHTAGS");
  }

  private void checkIds(
      RespCommand command,
      Principal principal,
      ReplyQueue replies,
      boolean hasOption,
      BiFunction<byte[], ResolvedVersions, byte[]> replyEncoder) {
    long startNanos = System.nanoTime();
    int optionCount = hasOption ? 1 : 0;
    command.checkArgumentCount(2 + optionCount, 1 + Ids.MAX_BATCH_SIZE + optionCount);
    int idCount = command.getArgumentCount() - 2 - optionCount;
    for (int index = 0; index < idCount; index++) {
      ids[index] = command.getId(index + 2);
    }
    RequestClass requestClass = idCount > 1 ? RequestClass.BATCH : RequestClass.CHECK;
    CompletableFuture<CheckResult> pending =
        evaluator.check(
            () -> replies.createContext(requestClass),
            prepareKey(command, principal, 1),
            RequestedVersions.NONE,
            ids,
            idCount,
            true);
    if (pending == null) {
      byte[] members = encodeMembers(evaluator.getMembers(), idCount);
      replies.addAnswer(replyEncoder.apply(members, evaluator.getVersions()));
      services.requestMetrics().recordLatency(Operation.CHECK, startNanos, 1);
    } else {
      replies.addPendingReply(
          Operation.CHECK,
          pending,
          result ->
              replyEncoder.apply(encodeMembers(result.members(), idCount), result.versions()));
    }
  }

  private CompletableFuture<ScanRunner.Result<Long>> countMembers(
      RespCommand command, Principal principal, ReplyQueue replies, int maxArgumentCount) {
    command.checkArgumentCount(1, maxArgumentCount);
    IdRange range = command.getArgumentCount() == 2 ? IdRange.ALL : parseBitRange(command);
    return services
        .scans()
        .countMembers(
            replies.createContext(RequestClass.SCAN),
            prepareKey(command, principal, 1).getExpression(),
            range);
  }

  /** Parses {@code start end [BYTE|BIT]}. A set has no length, so the only negative index is -1. */
  private static IdRange parseBitRange(RespCommand command) {
    command.checkArgumentCount(3, 4);
    String unit = command.getArgumentCount() == 5 ? command.getKeyword(4) : "BYTE";
    int idsPerUnit =
        switch (unit) {
          case "BYTE" -> Byte.SIZE;
          case "BIT" -> 1;
          default ->
              throw Arguments.createError(
                  "the unit must be BYTE or BIT, got " + Arguments.quoteValue(unit));
        };
    long maxIndex = Ids.MAX_ID / idsPerUnit;
    long start = Arguments.parseDecimal("start", command.getString(2), 0, maxIndex);
    String endText = command.getString(3);
    long end =
        endText.equals("-1")
            ? maxIndex
            : Math.min(maxIndex, Arguments.parseDecimal("end", endText, start, Long.MAX_VALUE));
    return new IdRange(start * idsPerUnit, (end + 1) * idsPerUnit - 1);
  }

  private void startIntersection(RespCommand command, Principal principal, ReplyQueue replies) {
    command.checkArgumentCount(2, Expression.MAX_OPERANDS + 3);
    int keysEnd =
        2
            + (int)
                Arguments.parseDecimal(
                    "numkeys", command.getString(1), 1, command.getArgumentCount() - 2);
    boolean hasLimit =
        keysEnd + 2 == command.getArgumentCount() && command.getKeyword(keysEnd).equals("LIMIT");
    if (!hasLimit && keysEnd != command.getArgumentCount()) {
      throw Arguments.createError("only 'LIMIT count' may follow the keys of SINTERCARD");
    }
    long limit =
        hasLimit
            ? Arguments.parseDecimal("LIMIT", command.getString(keysEnd + 1), 0, Long.MAX_VALUE)
            : 0;
    var text = new StringJoiner(") AND (", "(", ")");
    for (int index = 2; index < keysEnd; index++) {
      // Parsing each key alone keeps an unbalanced parenthesis from spanning two keys.
      text.add(prepareKey(command, principal, index).getExpression().getText());
    }
    replies.addPendingReply(
        Operation.SCAN,
        services
            .scans()
            .countMembers(
                replies.createContext(RequestClass.SCAN),
                Expression.parse(text.toString()),
                IdRange.ALL),
        count -> encodeInteger(limit == 0 ? count.value() : Math.min(limit, count.value())));
  }

  /** A key exists if all its segments do. A check of no ids resolves them without reading data. */
  private CompletableFuture<Long> countExistingKeys(
      RespCommand command, Principal principal, ReplyQueue replies) {
    command.checkArgumentCount(1, Expression.MAX_OPERANDS);
    CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
    for (int index = 1; index < command.getArgumentCount(); index++) {
      CompletableFuture<Long> existing =
          services
              .checks()
              .check(
                  replies.createContext(RequestClass.CHECK), prepareKey(command, principal, index))
              .handle((_, failure) -> {
                if (failure != null
                    && RoostException.from(failure).getCode() != ErrorCode.SEGMENT_NOT_FOUND) {
                  throw RoostException.from(failure);
                }
                return failure == null ? 1L : 0L;
              });
      total = total.thenCombine(existing, Long::sum);
    }
    return total;
  }

  private static byte[] appendVersions(
      byte[] answer, ResolvedVersions versions, boolean hasTags, int protocolVersion) {
    byte[] numbers =
        encodeBySegment(versions, data -> encodeInteger(data.version()), protocolVersion);
    if (!hasTags) {
      return RespEncoding.encodeArray(answer, numbers);
    }
    byte[] tags =
        encodeBySegment(
            versions,
            data -> RespEncoding.encodeString(TaggedVersion.formatTag(data.nonce())),
            protocolVersion);
    return RespEncoding.encodeArray(answer, numbers, tags);
  }

  private static byte[] encodeBySegment(
      ResolvedVersions versions, Function<SegmentVersion, byte[]> encoder, int protocolVersion) {
    List<byte[]> entries = new ArrayList<>();
    for (SegmentVersion version : versions.toList()) {
      entries.add(RespEncoding.encodeString(version.segment()));
      entries.add(encoder.apply(version));
    }
    return RespEncoding.encodeMap(entries, protocolVersion);
  }
}
