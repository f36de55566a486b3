package io.roost.storage.store;

import java.time.Instant;

/** An incomplete multipart upload. {@code initiated} is on the store's clock. */
public record PendingUpload(String key, String uploadId, Instant initiated) {}
