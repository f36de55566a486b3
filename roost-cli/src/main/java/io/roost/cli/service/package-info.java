/** The commands that run a reader, a writer or the test store. */
@NullMarked
package io.roost.cli.service;

import org.jspecify.annotations.NullMarked;
