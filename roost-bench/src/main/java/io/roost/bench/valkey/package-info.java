/** The comparison of cached checks with Valkey. */
@NullMarked
package io.roost.bench.valkey;

import org.jspecify.annotations.NullMarked;
