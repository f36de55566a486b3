/** JMH benchmarks of the object format and its kernels beside RoaringBitmap. Run by bin/jmh. */
@NullMarked
package io.roost.bench.micro;

import org.jspecify.annotations.NullMarked;
