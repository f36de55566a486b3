/**
 * Compiles a reader's request paths before it serves. See journal/decisions/cold-start-collapse.md.
 */
@NullMarked
package io.roost.cli.warmup;

import org.jspecify.annotations.NullMarked;
