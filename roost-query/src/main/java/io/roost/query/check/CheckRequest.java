package io.roost.query.check;

import io.roost.protocol.RequestContext;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;

/**
 * A check whose versions are resolved.
 *
 * @param isContinuation whether it is part of a check that this or another reader has admitted
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and ids is never modified.
record CheckRequest(
    RequestContext context,
    boolean isContinuation,
    PeerRouter router,
    PreparedExpression prepared,
    ResolvedVersions versions,
    int[] ids) {
  int getCellCount() {
    return ids.length * versions.getSegmentCount();
  }

  OperandCells createCells() {
    return new OperandCells(versions.getSegmentCount(), ids.length);
  }
}
