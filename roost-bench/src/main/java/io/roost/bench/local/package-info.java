/** Runs a whole benchmark, with its cluster, on one machine. */
@NullMarked
package io.roost.bench.local;

import org.jspecify.annotations.NullMarked;
