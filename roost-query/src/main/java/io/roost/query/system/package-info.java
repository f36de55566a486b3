/** Operating system calls that the JDK does not expose. */
@NullMarked
package io.roost.query.system;

import org.jspecify.annotations.NullMarked;
