package io.roost.client.rpc;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.util.Set;

/** The endpoints of one process. Thread-safe; no method connects or blocks. */
public interface EndpointPool {
  /** Returns an endpoint for whichever process listens at {@code address}. */
  Endpoint getEndpoint(HostPort address);

  /** Returns an endpoint that only {@code member}'s process answers. */
  Endpoint getEndpoint(Member member);

  /** Drops every other endpoint. Its connections close once their calls have finished. */
  void retainEndpoints(Set<? extends Endpoint> retained);
}
