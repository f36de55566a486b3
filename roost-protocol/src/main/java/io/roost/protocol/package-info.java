/** Expressions, error codes, wire frames and placement. */
@NullMarked
package io.roost.protocol;

import org.jspecify.annotations.NullMarked;
