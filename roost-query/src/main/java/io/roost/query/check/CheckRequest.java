package io.roost.query.check;

import io.roost.protocol.RequestContext;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;

/**
 * A check whose versions are resolved.
 *
 * @param isContinuation whether it is part of a check that this or another reader has admitted
 * @param cells what is known so far, which one thread at a time adds to
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and ids is never modified.
record CheckRequest(
    RequestContext context,
    boolean isContinuation,
    PeerRouter router,
    PreparedExpression prepared,
    ResolvedVersions versions,
    int[] ids,
    OperandCells cells) {
  /** Throws unless the cells decide every id. */
  CheckResult toResult() {
    long[] members = new long[cells.getWordCount()];
    if (!cells.evaluateRows(prepared.getPlan(), members)) {
      throw new IllegalStateException("the cells leave ids undecided");
    }
    return new CheckResult(versions, ids.length, members);
  }

  PartResult toPartResult() {
    return new PartResult(versions, cells.getWords());
  }

  int getCellCount() {
    return ids.length * getOperandCount();
  }

  int getOperandCount() {
    return prepared.getExpression().getOperandCount();
  }
}
