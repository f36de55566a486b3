/** The optional disk tier: a disposable copy of this reader's share of the stored objects. */
@NullMarked
package io.roost.cache.disk;

import org.jspecify.annotations.NullMarked;
