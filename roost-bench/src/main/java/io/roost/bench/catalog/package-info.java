/** The benchmark of a large catalog. */
@NullMarked
package io.roost.bench.catalog;

import org.jspecify.annotations.NullMarked;
