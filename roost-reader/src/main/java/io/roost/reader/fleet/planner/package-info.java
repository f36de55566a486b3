/** Turns load reports into assignments. It does no I/O, so the simulator runs it too. */
@NullMarked
package io.roost.reader.fleet.planner;

import org.jspecify.annotations.NullMarked;
