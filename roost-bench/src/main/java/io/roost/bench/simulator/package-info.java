/** Replays a workload against the real cache policy on a virtual clock, without data or sockets. */
@NullMarked
package io.roost.bench.simulator;

import org.jspecify.annotations.NullMarked;
