/** The Java client. */
@NullMarked
package io.roost.client;

import org.jspecify.annotations.NullMarked;
