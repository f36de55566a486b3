/** The workload that updates the same few ids through several clients. */
@NullMarked
package io.roost.faults.update;

import org.jspecify.annotations.NullMarked;
