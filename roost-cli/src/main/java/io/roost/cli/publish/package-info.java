/** The commands that publish input files. */
@NullMarked
package io.roost.cli.publish;

import org.jspecify.annotations.NullMarked;
