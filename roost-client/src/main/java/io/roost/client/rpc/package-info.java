/**
 * Replica selection, hedging, failure detection and retries, shared by the Java client and by
 * readers that call their peers. It is internal to Roost and independent of the transport.
 */
@NullMarked
package io.roost.client.rpc;

import org.jspecify.annotations.NullMarked;
