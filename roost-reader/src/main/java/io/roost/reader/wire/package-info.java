/** The native protocol's front end, for the Java client and peers. */
@NullMarked
package io.roost.reader.wire;

import org.jspecify.annotations.NullMarked;
