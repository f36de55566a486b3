/** The page cache, its policy and prefetch. */
@NullMarked
package io.roost.cache;

import org.jspecify.annotations.NullMarked;
