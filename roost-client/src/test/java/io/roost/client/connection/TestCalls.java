package io.roost.client.connection;

import io.roost.client.rpc.CallListener;
import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Requests;
import java.util.function.BooleanSupplier;

/** Calls without a connection. */
final class TestCalls {
  private TestCalls() {}

  static Call<?> createCheck(
      int requestId, int idCount, long deadlineNanos, BooleanSupplier onUnresponsive) {
    return createCheck(
        Query.withMinimumVersions("a"), requestId, idCount, deadlineNanos, onUnresponsive);
  }

  static Call<?> createCheck(
      Query query, int requestId, int idCount, long deadlineNanos, BooleanSupplier onUnresponsive) {
    var listener =
        new CallListener<Reply<boolean[]>>() {
          @Override
          public void onReply(Reply<boolean[]> reply, int epoch) {}

          @Override
          public void onFailure(RoostException failure) {}

          @Override
          public boolean onUnresponsive() {
            return onUnresponsive.getAsBoolean();
          }
        };
    var request = Requests.createContains(query, new int[idCount]);
    var context = RequestContext.of(new Deadline(deadlineNanos), RequestClass.CHECK);
    var call = new Call<>(null, request, context, listener);
    call.requestId = requestId;
    return call;
  }
}
