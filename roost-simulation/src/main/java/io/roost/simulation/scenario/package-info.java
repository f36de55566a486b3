/** Generates workloads and faults from a seed, runs them and checks the invariants. */
@NullMarked
package io.roost.simulation.scenario;

import org.jspecify.annotations.NullMarked;
