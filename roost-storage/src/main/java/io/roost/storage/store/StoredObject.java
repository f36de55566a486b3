package io.roost.storage.store;

import java.time.Instant;

/** A whole object. The caller owns {@code content}; {@code etag} is opaque. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record StoredObject(byte[] content, String etag, Instant lastModified)
    implements ConditionalRead {}
