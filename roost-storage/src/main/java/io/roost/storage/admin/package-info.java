/** Read-only inspection of a store. */
@NullMarked
package io.roost.storage.admin;

import org.jspecify.annotations.NullMarked;
