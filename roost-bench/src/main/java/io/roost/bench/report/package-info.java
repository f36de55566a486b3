/** Mergeable benchmark results and their table, CSV and SVG forms. */
@NullMarked
package io.roost.bench.report;

import org.jspecify.annotations.NullMarked;
