/** Measures counts and exports of billion-id segments on real processes. */
@NullMarked
package io.roost.bench.scan;

import org.jspecify.annotations.NullMarked;
