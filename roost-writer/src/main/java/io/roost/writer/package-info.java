/** Input formats, publish guards and the writer service. */
@NullMarked
package io.roost.writer;

import org.jspecify.annotations.NullMarked;
