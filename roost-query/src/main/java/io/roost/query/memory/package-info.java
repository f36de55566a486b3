/** Divides a reader's memory limit into budgets, and allocates off-heap memory. */
@NullMarked
package io.roost.query.memory;

import org.jspecify.annotations.NullMarked;
