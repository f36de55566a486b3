/** Containers, kernels and the object format. */
@NullMarked
package io.roost.bitmap;

import org.jspecify.annotations.NullMarked;
