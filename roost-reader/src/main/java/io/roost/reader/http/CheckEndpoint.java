package io.roost.reader.http;

import io.roost.protocol.Ids;
import io.roost.query.check.CheckEngine;
import io.roost.query.check.CheckResult;
import io.roost.query.check.Checker;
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
  private final Checker checker;
  private final CheckResponseEncoder encoder = new CheckResponseEncoder();

  CheckEndpoint(CheckEngine engine, Checker checker) {
    this.engine = engine;
    this.checker = checker;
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
        checker.check(exchange, prepared, RequestedVersions.NONE, ids, ids.length, true);
    if (pending == null) {
      boolean[] members = checker.getMembers();
      sendAnswer(index -> members[index], ids.length, isBatch, checker.getVersions(), exchange);
    } else {
      exchange.awaitResult(
          Operation.CHECK,
          pending,
          result ->
              sendAnswer(
                  index -> result.members()[index],
                  ids.length,
                  isBatch,
                  result.versions(),
                  exchange));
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
