/** The checks and counts that a reader sends to its peers. */
@NullMarked
package io.roost.reader.peer;

import org.jspecify.annotations.NullMarked;
