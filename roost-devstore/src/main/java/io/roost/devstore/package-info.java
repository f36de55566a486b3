/** The S3-like test store with fault injection. */
@NullMarked
package io.roost.devstore;

import org.jspecify.annotations.NullMarked;
