package io.roost.storage.store;

import java.time.Instant;

/** One entry of a listing. {@code etag} equals the one that reads and writes return. */
public record ObjectSummary(String key, long length, String etag, Instant lastModified) {}
