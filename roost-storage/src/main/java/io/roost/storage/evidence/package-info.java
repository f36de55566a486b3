/** The records outside a pointer that reveal its deletion or restoration. */
@NullMarked
package io.roost.storage.evidence;

import org.jspecify.annotations.NullMarked;
