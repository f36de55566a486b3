/** Incremental backups of a live store, and their restore to an empty one. */
@NullMarked
package io.roost.storage.backup;

import org.jspecify.annotations.NullMarked;
