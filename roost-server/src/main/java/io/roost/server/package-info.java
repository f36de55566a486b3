/** Tokens, TLS and HTTP conventions that the reader and the writer service share. */
@NullMarked
package io.roost.server;

import org.jspecify.annotations.NullMarked;
