/** The page cache, its policy and prefetch. */
@NullMarked
package io.roost.query.cache;

import org.jspecify.annotations.NullMarked;
