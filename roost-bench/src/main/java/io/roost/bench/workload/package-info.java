/** Seeded benchmark data and traffic, and their oracle. Uses no sockets and no product code. */
@NullMarked
package io.roost.bench.workload;

import org.jspecify.annotations.NullMarked;
