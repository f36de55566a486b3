/** Measures one reader's memory, goodput and recovery under overload. */
@NullMarked
package io.roost.bench.overload;

import org.jspecify.annotations.NullMarked;
