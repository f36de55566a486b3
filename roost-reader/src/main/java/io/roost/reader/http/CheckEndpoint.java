package io.roost.reader.http;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.RequestClass;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.check.CheckEngine;
import io.roost.query.check.CheckResult;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.QueryParameters;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code /v1/contains}. One event loop owns an instance.
 *
 * <p>The single checks of different connections wait for {@link #answerSingleChecks}, at most until
 * the end of the event loop's round, so that their DRAM accesses overlap.
 */
final class CheckEndpoint {
  private static final int CAPACITY = 32;

  private final CheckEngine engine;
  private final BatchEvaluator evaluator;
  private final BatchBodyParser parser = new BatchBodyParser();
  private final CheckResponseEncoder encoder = new CheckResponseEncoder();

  private final Exchange[] exchanges = new Exchange[CAPACITY];
  private final PreparedExpression[] expressions = new PreparedExpression[CAPACITY];
  private final @Nullable ResolvedVersions[] versions = new ResolvedVersions[CAPACITY];
  private final int[] ids = new int[CAPACITY];
  private final byte[] results = new byte[CAPACITY];
  private int count;

  CheckEndpoint(CheckEngine engine, BatchEvaluator evaluator) {
    this.engine = engine;
    this.evaluator = evaluator;
  }

  void checkId(QueryParameters parameters, Exchange exchange) {
    PreparedExpression prepared = exchange.prepareQuery(parameters.getRequired("q"));
    addSingleCheck(prepared, Ids.parseId("id", parameters.getRequired("id")), exchange);
  }

  void checkId(CheckRequestMatcher matcher, Exchange exchange) {
    PreparedExpression prepared =
        engine.prepare(matcher.getExpression(), 0, matcher.getExpressionLength());
    addSingleCheck(prepared.authorizeRead(exchange.getPrincipal()), matcher.getId(), exchange);
  }

  private void addSingleCheck(PreparedExpression prepared, int id, Exchange exchange) {
    exchanges[count] = exchange;
    expressions[count] = prepared;
    ids[count++] = id;
    if (count == CAPACITY) {
      answerSingleChecks();
    }
  }

  void answerSingleChecks() {
    int checkCount = count;
    if (checkCount == 0) {
      return;
    }
    count = 0;
    int index = 0;
    try {
      evaluator.resolveAll(expressions, checkCount, versions);
      evaluator.checkAll(expressions, versions, ids, checkCount, results);
      for (; index < checkCount; index++) {
        if (results[index] == Expression.UNKNOWN) {
          startSingleCheck(expressions[index], versions[index], ids[index], exchanges[index]);
        } else {
          sendMember(
              results[index] == Expression.TRUE, requireNonNull(versions[index]), exchanges[index]);
        }
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      for (; index < checkCount; index++) {
        exchanges[index].getConnection().handleFailure(failure);
      }
    }
  }

  private void startSingleCheck(
      PreparedExpression prepared, @Nullable ResolvedVersions resolved, int id, Exchange exchange) {
    var context = exchange.createContext(RequestClass.CHECK);
    exchange.awaitResult(
        Operation.CHECK,
        resolved == null
            ? engine.check(context, prepared, RequestedVersions.NONE, new int[] {id}, true)
            : engine.checkResolved(context, prepared, resolved, id, true),
        result -> sendMember(result.isMember(0), result.versions(), exchange));
  }

  void checkIds(ReceivedRequest request, Exchange exchange) {
    PreparedExpression prepared = exchange.prepareQuery(parser.parseBody(request));
    int idCount = parser.getIdCount();
    evaluator.startRead();
    CompletableFuture<CheckResult> pending =
        evaluator.check(
            () -> exchange.createContext(idCount > 1 ? RequestClass.BATCH : RequestClass.CHECK),
            prepared,
            RequestedVersions.NONE,
            parser.getIds(),
            idCount,
            true);
    if (pending == null) {
      sendMembers(evaluator.getMembers(), idCount, evaluator.getVersions(), exchange);
    } else {
      exchange.awaitResult(
          Operation.CHECK,
          pending,
          result -> sendMembers(result.members(), idCount, result.versions(), exchange));
    }
  }

  private void sendMember(boolean isMember, ResolvedVersions resolved, Exchange exchange) {
    encoder.encodeMember(isMember, resolved);
    exchange.sendCheckResponse(encoder);
  }

  private void sendMembers(
      long[] members, int idCount, ResolvedVersions resolved, Exchange exchange) {
    encoder.encodeMembers(members, idCount, resolved);
    exchange.sendCheckResponse(encoder);
  }
}
