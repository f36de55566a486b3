/** The commands that query readers. */
@NullMarked
package io.roost.cli.query;

import org.jspecify.annotations.NullMarked;
