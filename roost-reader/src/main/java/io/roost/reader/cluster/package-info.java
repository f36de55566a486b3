/** Fleet membership, routing to peers, and cache handover when a reader joins or drains. */
@NullMarked
package io.roost.reader.cluster;

import org.jspecify.annotations.NullMarked;
