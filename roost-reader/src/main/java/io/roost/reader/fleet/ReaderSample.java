package io.roost.reader.fleet;

import io.roost.protocol.placement.LoadReport;

/**
 * The state of a reader's data plane.
 *
 * @param load the traffic since the previous sample
 */
public record ReaderSample(LoadReport load, boolean hasUrgentPrefetch) {}
