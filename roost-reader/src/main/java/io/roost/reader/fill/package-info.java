/** Both ends of the FILL frame, which carries pages between readers. */
@NullMarked
package io.roost.reader.fill;

import org.jspecify.annotations.NullMarked;
