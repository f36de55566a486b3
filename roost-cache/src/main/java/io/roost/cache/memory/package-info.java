/** Off-heap storage of cached pages. */
@NullMarked
package io.roost.cache.memory;

import org.jspecify.annotations.NullMarked;
