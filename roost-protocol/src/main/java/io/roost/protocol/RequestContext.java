package io.roost.protocol;

/**
 * On whose behalf, and until when, work is done. Every peer request and store read that a request
 * causes has that request's context.
 *
 * @param deadline the instant after which the caller uses no answer, on this process's clock
 * @param client identifies the originating client, for fair sharing only. Clients choose random
 *     values from 1 to {@link #MAX_CLIENT} - 1, so two may collide. Other values are local to one
 *     reader, which may number connections with them, and are sent as {@link #NO_CLIENT}.
 */
public record RequestContext(Deadline deadline, RequestClass requestClass, int client) {
  public static final int NO_CLIENT = 0;
  public static final int MAX_CLIENT = 0xFFFF;

  /** The client of every scan that is repeated after a refusal. It gets a small share. */
  public static final int RETRY_CLIENT = MAX_CLIENT;

  /** Returns the context of a process's own work. */
  public static RequestContext of(Deadline deadline, RequestClass requestClass) {
    return new RequestContext(deadline, requestClass, NO_CLIENT);
  }

  public RequestContext withDeadline(Deadline newDeadline) {
    return new RequestContext(newDeadline, requestClass, client);
  }
}
