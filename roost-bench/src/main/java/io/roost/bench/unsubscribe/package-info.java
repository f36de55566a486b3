/** The benchmark of a stream of additions through the writer service. */
@NullMarked
package io.roost.bench.unsubscribe;

import org.jspecify.annotations.NullMarked;
