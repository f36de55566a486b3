package io.roost.storage.store;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Pages through one listing, and retries each request separately. Not thread-safe.
 *
 * <p>Pages follow the store's continuation tokens, because MinIO can end a listing early after a
 * {@code start-after} inside a subdirectory. The reported end is confirmed by a request after the
 * last key, because SeaweedFS counts deleted keys toward a page and then reports the end.
 */
final class Listing {
  private final ObjectStore store;
  private final String prefix;
  private final StoreRetrier retrier;
  private String startAfter;
  private String continuationToken = "";
  private List<ObjectSummary> lastObjects = List.of();
  private boolean hasEnded;

  Listing(ObjectStore store, String prefix, String startAfter, StoreRetrier retrier) {
    this.store = store;
    this.prefix = prefix;
    this.startAfter = startAfter;
    this.retrier = retrier;
  }

  /** Returns the next objects, or none only at the end of the listing. */
  List<ObjectSummary> readPage() {
    while (!hasEnded) {
      ListPage page = retrier.call(() -> store.listPage(prefix, startAfter, continuationToken));
      List<ObjectSummary> objects =
          continuationToken.isEmpty() ? removeRepeatedKeys(page.objects()) : page.objects();
      if (!page.objects().isEmpty()) {
        lastObjects = page.objects();
      }
      continuationToken = page.continuationToken();
      if (!page.isTruncated()) {
        String lastKey = lastObjects.isEmpty() ? startAfter : lastObjects.getLast().key();
        hasEnded = lastKey.equals(startAfter);
        startAfter = lastKey;
      }
      if (!objects.isEmpty()) {
        return objects;
      }
    }
    return List.of();
  }

  /** Returns whether the store has announced a page after the last one read. */
  boolean isTruncated() {
    return !continuationToken.isEmpty();
  }

  /** SeaweedFS appends a suffix to versioned keys, and so repeats some up to {@code startAfter}. */
  private List<ObjectSummary> removeRepeatedKeys(List<ObjectSummary> objects) {
    if (objects.isEmpty()) {
      return objects;
    }
    Set<String> keys = lastObjects.stream().map(ObjectSummary::key).collect(Collectors.toSet());
    return objects.stream().filter(object -> !keys.contains(object.key())).toList();
  }
}
