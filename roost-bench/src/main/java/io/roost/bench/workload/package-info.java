/** Seeded benchmark data and traffic, and their oracle. Shares no set logic with the product. */
@NullMarked
package io.roost.bench.workload;

import org.jspecify.annotations.NullMarked;
