package io.roost.query.check;

import io.roost.protocol.Expression;
import io.roost.query.version.ResolvedVersions;

/**
 * A check whose versions are resolved.
 *
 * @param isContinuation whether it is part of a check that this or another reader has admitted
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and ids is never modified.
record CheckRequest(
    Object client,
    boolean isContinuation,
    PeerRouter router,
    Expression expression,
    ResolvedVersions versions,
    int[] ids) {
  boolean isBatch() {
    return ids.length > 1;
  }

  int getCellCount() {
    return ids.length * expression.getSegmentCount();
  }
}
