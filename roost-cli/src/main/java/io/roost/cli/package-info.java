/** The roost command and the distribution. */
@NullMarked
package io.roost.cli;

import org.jspecify.annotations.NullMarked;
