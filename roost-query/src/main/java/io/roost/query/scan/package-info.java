/**
 * Set algebra over whole segments: counts, result pages, splits and exports. {@link
 * io.roost.query.scan.ScanService} is the entry point. See docs/set-algebra.md.
 */
@NullMarked
package io.roost.query.scan;

import org.jspecify.annotations.NullMarked;
