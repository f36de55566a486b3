/**
 * The native protocol. A server decodes with {@link io.roost.protocol.wire.RequestFrame} and
 * encodes with {@link io.roost.protocol.wire.ReplyWriter}; a caller uses {@link
 * io.roost.protocol.wire.Requests}. The byte layout is in docs/protocol.md.
 */
@NullMarked
package io.roost.protocol.wire;

import org.jspecify.annotations.NullMarked;
