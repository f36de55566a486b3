/** The commands that inspect and maintain the store. */
@NullMarked
package io.roost.cli.admin;

import org.jspecify.annotations.NullMarked;
