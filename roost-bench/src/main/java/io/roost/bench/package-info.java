/** Workload generator, load driver, cache simulator and microbenchmarks. */
@NullMarked
package io.roost.bench;

import org.jspecify.annotations.NullMarked;
