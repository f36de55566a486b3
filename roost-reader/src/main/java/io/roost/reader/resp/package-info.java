/** The read-only RESP front end for Redis and Valkey clients. */
@NullMarked
package io.roost.reader.resp;

import org.jspecify.annotations.NullMarked;
