package io.roost.query.cache;

/**
 * The cache's memory budgets.
 *
 * @param dataBytes off-heap memory for cached pages
 * @param metadataBytes heap memory for page directories, page tables and hit statistics
 */
public record CacheSettings(long dataBytes, long metadataBytes) {
  public static CacheSettings of(long dataBytes, long metadataBytes) {
    return new CacheSettings(dataBytes, metadataBytes);
  }
}
