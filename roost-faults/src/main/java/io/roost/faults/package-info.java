/** The fault harness and the history checker. */
@NullMarked
package io.roost.faults;

import org.jspecify.annotations.NullMarked;
