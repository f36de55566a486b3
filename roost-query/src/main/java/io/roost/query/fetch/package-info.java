/** Scheduling of ranged reads from the object store. */
@NullMarked
package io.roost.query.fetch;

import org.jspecify.annotations.NullMarked;
