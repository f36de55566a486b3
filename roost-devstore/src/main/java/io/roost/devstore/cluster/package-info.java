/** Runs the test store, readers and a writer as child processes on loopback. */
@NullMarked
package io.roost.devstore.cluster;

import org.jspecify.annotations.NullMarked;
