/** Fills from the caches of other readers. */
@NullMarked
package io.roost.cache.peer;

import org.jspecify.annotations.NullMarked;
