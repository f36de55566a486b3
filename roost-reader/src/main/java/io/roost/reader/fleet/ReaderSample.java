package io.roost.reader.fleet;

import io.roost.cache.LoadProgress;
import io.roost.protocol.placement.LoadReport;

/**
 * The state of a reader's data plane.
 *
 * @param load the traffic since the previous sample
 * @param progress unknown unless the sample was taken for a reader that is loading
 */
public record ReaderSample(LoadReport load, LoadProgress progress) {}
