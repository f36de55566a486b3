/** Checks a trace against the promises. Imports nothing from the product. */
@NullMarked
package io.roost.faults.check;

import org.jspecify.annotations.NullMarked;
