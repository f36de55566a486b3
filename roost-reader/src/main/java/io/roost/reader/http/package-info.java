/** The HTTP front end. */
@NullMarked
package io.roost.reader.http;

import org.jspecify.annotations.NullMarked;
