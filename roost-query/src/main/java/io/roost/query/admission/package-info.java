/**
 * Decides which requests a reader runs, delays or refuses. {@link
 * io.roost.query.admission.AdmissionController} is the entry point. See docs/operations.md.
 */
@NullMarked
package io.roost.query.admission;

import org.jspecify.annotations.NullMarked;
