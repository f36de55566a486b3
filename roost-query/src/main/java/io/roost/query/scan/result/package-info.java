/** Turns the chunks of a scan into result pages, splits and exports. */
@NullMarked
package io.roost.query.scan.result;

import org.jspecify.annotations.NullMarked;
