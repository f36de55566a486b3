/** Starts a cluster and injects faults into it. */
@NullMarked
package io.roost.faults.run;

import org.jspecify.annotations.NullMarked;
