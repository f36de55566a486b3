/** Decides from the catalog and the page directories which chunks a scan must read. */
@NullMarked
package io.roost.query.scan.plan;

import org.jspecify.annotations.NullMarked;
