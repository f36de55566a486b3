/** Accepts connections, bounds their memory and applies back-pressure for every protocol. */
@NullMarked
package io.roost.reader.net;

import org.jspecify.annotations.NullMarked;
