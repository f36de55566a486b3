/** A reader's part in the fleet: registration, the planner's lease, reports and handover. */
@NullMarked
package io.roost.reader.fleet;

import org.jspecify.annotations.NullMarked;
