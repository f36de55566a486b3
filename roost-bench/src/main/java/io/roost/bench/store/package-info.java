/** Benchmarks of the store client and the fetch scheduler. */
@NullMarked
package io.roost.bench.store;

import org.jspecify.annotations.NullMarked;
