/** Reads of pages and directories. */
@NullMarked
package io.roost.cache.load;

import org.jspecify.annotations.NullMarked;
