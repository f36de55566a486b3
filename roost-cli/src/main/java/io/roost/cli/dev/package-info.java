/** The commands that start a local cluster. */
@NullMarked
package io.roost.cli.dev;

import org.jspecify.annotations.NullMarked;
