/** Measures what a large catalog or a large fleet costs readers that serve no queries. */
@NullMarked
package io.roost.bench.catalog;

import org.jspecify.annotations.NullMarked;
