/** Multiplexed native-protocol connections, for the Java client and for readers' peer requests. */
@NullMarked
package io.roost.client.connection;

import org.jspecify.annotations.NullMarked;
