/** The records of cached versions and pages, which probes read without locks. */
@NullMarked
package io.roost.cache.index;

import org.jspecify.annotations.NullMarked;
