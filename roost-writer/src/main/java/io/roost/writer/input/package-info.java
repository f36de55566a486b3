/** Reads ids from text, CSV, TSV, Parquet and portable Roaring. */
@NullMarked
package io.roost.writer.input;

import org.jspecify.annotations.NullMarked;
