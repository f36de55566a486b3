/** Writes the catalog: announcements, compaction and rebuilds. */
@NullMarked
package io.roost.storage.catalog;

import org.jspecify.annotations.NullMarked;
