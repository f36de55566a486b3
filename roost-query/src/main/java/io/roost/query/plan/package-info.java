/** The form of an expression that membership checks evaluate. */
@NullMarked
package io.roost.query.plan;

import org.jspecify.annotations.NullMarked;
