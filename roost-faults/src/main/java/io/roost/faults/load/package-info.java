/** Sends queries and publishes, and writes each to the trace. */
@NullMarked
package io.roost.faults.load;

import org.jspecify.annotations.NullMarked;
