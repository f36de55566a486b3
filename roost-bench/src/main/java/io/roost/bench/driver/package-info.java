/** Loads a dataset and drives verified traffic against running readers. */
@NullMarked
package io.roost.bench.driver;

import org.jspecify.annotations.NullMarked;
