/** The entry point of the roost command. */
@NullMarked
package io.roost.cli;

import org.jspecify.annotations.NullMarked;
