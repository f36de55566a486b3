package io.roost.storage.store;

import java.util.List;

/** Consecutive entries of a listing in key order. A truncated page is never empty. */
public record ListPage(List<ObjectSummary> objects, boolean isTruncated) {}
