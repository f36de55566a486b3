/** The stored record of a run: every request, response and fault. */
@NullMarked
package io.roost.faults.trace;

import org.jspecify.annotations.NullMarked;
