/** Answers membership checks from the local cache, from peers and from the store. */
@NullMarked
package io.roost.query.check;

import org.jspecify.annotations.NullMarked;
