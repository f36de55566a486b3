/** Publishes versions. {@link io.roost.storage.publish.Publisher} is the entry point. */
@NullMarked
package io.roost.storage.publish;

import org.jspecify.annotations.NullMarked;
