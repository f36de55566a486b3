/** Memory budgets, cache, fetch scheduler, planner and execution. */
@NullMarked
package io.roost.query;

import org.jspecify.annotations.NullMarked;
