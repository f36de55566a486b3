/** Follows the catalog and resolves segment names to versions under the 2-second rule. */
@NullMarked
package io.roost.query.version;

import org.jspecify.annotations.NullMarked;
