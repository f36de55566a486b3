/** The object store interface and its implementations. */
@NullMarked
package io.roost.storage.store;

import org.jspecify.annotations.NullMarked;
