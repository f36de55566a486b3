/** Trivial servers that stand in for readers. */
@NullMarked
package io.roost.bench.stub;

import org.jspecify.annotations.NullMarked;
