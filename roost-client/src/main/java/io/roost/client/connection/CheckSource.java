package io.roost.client.connection;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;

/**
 * The single checks of one expression. Checks of the same instance may share a frame.
 *
 * @param <T> the result of a check
 */
public interface CheckSource<T> {
  /** The results that all checks of one reply share. */
  record Results<T>(T nonMember, T member) {}

  int getSegmentCount();

  /** Returns the query for checks that are sent now. */
  Query createQuery();

  RequestContext createContext(long deadlineNanos);

  /** Records what a reply reveals, or throws a {@link io.roost.protocol.RoostException}. */
  Results<T> convertReply(Reply<?> reply, Endpoint reader, int epoch);

  /** Reports that the first attempts of {@code count} checks were answered. */
  void recordAnswers(int count);

  /** Returns false if the budget allows no hedge, so that an overdue check needs no call. */
  boolean hasHedgeToken();

  /** Returns a call for {@code id} that has not been started. */
  HedgedCall<Reply<boolean[]>, T> createCall(int id, long deadlineNanos);
}
