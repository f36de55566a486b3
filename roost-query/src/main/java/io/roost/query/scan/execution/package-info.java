/** Runs a scan on this reader: its threads, its store reads and its pass over the chunks. */
@NullMarked
package io.roost.query.scan.execution;

import org.jspecify.annotations.NullMarked;
