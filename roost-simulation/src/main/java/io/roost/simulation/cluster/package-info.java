/** Readers, clients, the network and the store on one thread and a virtual clock. */
@NullMarked
package io.roost.simulation.cluster;

import org.jspecify.annotations.NullMarked;
