/** The test data, the queries and their oracle. Imports nothing from the product. */
@NullMarked
package io.roost.faults.model;

import org.jspecify.annotations.NullMarked;
