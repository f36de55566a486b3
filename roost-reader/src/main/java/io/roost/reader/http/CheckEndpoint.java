package io.roost.reader.http;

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
import java.util.function.IntPredicate;

/** Answers {@code /v1/contains}. One event loop owns an instance. */
final class CheckEndpoint {
  private final CheckEngine engine;
  private final BatchEvaluator evaluator;
  private final CheckResponseEncoder encoder = new CheckResponseEncoder();

  CheckEndpoint(CheckEngine engine, BatchEvaluator evaluator) {
    this.engine = engine;
    this.evaluator = evaluator;
  }

  void checkId(QueryParameters parameters, Exchange exchange) {
    PreparedExpression prepared = engine.prepare(parameters.getRequired("q"));
    int[] ids = {Ids.parseId("id", parameters.getRequired("id"))};
    answerCheck(prepared, ids, false, exchange);
  }

  void checkId(CheckRequestMatcher matcher, Exchange exchange) {
    PreparedExpression prepared =
        engine.prepare(matcher.getExpression(), 0, matcher.getExpressionLength());
    answerCheck(prepared, new int[] {matcher.getId()}, false, exchange);
  }

  void checkIds(ContainsBody body, Exchange exchange) {
    answerCheck(engine.prepare(body.expression()), body.ids(), true, exchange);
  }

  private void answerCheck(
      PreparedExpression prepared, int[] ids, boolean isBatch, Exchange exchange) {
    CompletableFuture<CheckResult> pending =
        evaluator.check(
            () -> exchange.createContext(ids.length > 1 ? RequestClass.BATCH : RequestClass.CHECK),
            prepared,
            RequestedVersions.NONE,
            ids,
            ids.length,
            true);
    if (pending == null) {
      sendAnswer(evaluator::isMember, ids.length, isBatch, evaluator.getVersions(), exchange);
    } else {
      exchange.awaitResult(
          Operation.CHECK,
          pending,
          result -> sendAnswer(result::isMember, ids.length, isBatch, result.versions(), exchange));
    }
  }

  private void sendAnswer(
      IntPredicate isMember,
      int idCount,
      boolean isBatch,
      ResolvedVersions versions,
      Exchange exchange) {
    if (isBatch) {
      encoder.encodeMembers(isMember, idCount, versions);
    } else {
      encoder.encodeMember(isMember.test(0), versions);
    }
    exchange.sendCheckResponse(encoder);
  }
}
