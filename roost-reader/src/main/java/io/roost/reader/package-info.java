/** Membership, peers, and the native, HTTP and RESP front ends. */
@NullMarked
package io.roost.reader;

import org.jspecify.annotations.NullMarked;
