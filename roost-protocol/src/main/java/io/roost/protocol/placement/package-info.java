/** Which readers cache which ids. Placement is only a hint: any reader answers any query. */
@NullMarked
package io.roost.protocol.placement;

import org.jspecify.annotations.NullMarked;
