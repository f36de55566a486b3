/** The stored formats of pointers, history and the catalog, and the functions that read them. */
@NullMarked
package io.roost.storage.metadata;

import org.jspecify.annotations.NullMarked;
