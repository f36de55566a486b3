/** The object store client, pointers, catalog, publisher and collector. */
@NullMarked
package io.roost.storage;

import org.jspecify.annotations.NullMarked;
