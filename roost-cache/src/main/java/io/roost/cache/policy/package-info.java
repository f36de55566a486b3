/** Estimates of hits per byte, and the eviction order that follows from them. */
@NullMarked
package io.roost.cache.policy;

import org.jspecify.annotations.NullMarked;
