/** The options and converters that several commands share. */
@NullMarked
package io.roost.cli.options;

import org.jspecify.annotations.NullMarked;
