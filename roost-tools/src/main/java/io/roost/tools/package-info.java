/** The benchmark and fault-test commands, which only the tools distribution contains. */
@NullMarked
package io.roost.tools;

import org.jspecify.annotations.NullMarked;
