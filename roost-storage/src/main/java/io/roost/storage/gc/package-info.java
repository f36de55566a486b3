/** Garbage collection and catalog repair. */
@NullMarked
package io.roost.storage.gc;

import org.jspecify.annotations.NullMarked;
