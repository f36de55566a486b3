/** Sends the parts of a count to peers. */
@NullMarked
package io.roost.reader.scan;

import org.jspecify.annotations.NullMarked;
