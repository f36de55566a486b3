package io.roost.storage.store;

import io.roost.storage.StorageEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists a prefix as concurrent key ranges, without knowing how its keys are distributed.
 *
 * <p>The keys of a page share a beginning, and every later page differs from it somewhere. So after
 * a page, the rest of its range is split after each prefix of that beginning.
 */
public final class ParallelListing {
  private static final int MAX_RANGE_COUNT = 32;

  private final ObjectStore store;
  private final String prefix;
  private final StoreRetrier retrier;
  private final Executor executor;
  private final Consumer<ObjectSummary> visitor;
  private final Semaphore rangePermits = new Semaphore(MAX_RANGE_COUNT - 1);

  private ParallelListing(
      ObjectStore store,
      String prefix,
      StoreRetrier retrier,
      Executor executor,
      Consumer<ObjectSummary> visitor) {
    this.store = store;
    this.prefix = prefix;
    this.retrier = retrier;
    this.executor = executor;
    this.visitor = visitor;
  }

  /**
   * Passes every object under {@code prefix} once to the thread-safe {@code visitor}, in any order.
   * The keys' next component must be their last or have a fixed length, because some stores order
   * directories by their names without the slash.
   */
  public static void forEachObject(
      ObjectStore store,
      String prefix,
      StoreRetrier retrier,
      Executor executor,
      Consumer<ObjectSummary> visitor) {
    new ParallelListing(store, prefix, retrier, executor, visitor).listRange("", null);
  }

  /** Lists the keys after {@code start}, up to and including {@code end}. */
  private void listRange(String start, @Nullable String end) {
    List<CompletableFuture<Void>> splits = new ArrayList<>();
    try {
      var listing = new Listing(store, prefix, start, retrier);
      for (var page = listing.readPage(); !page.isEmpty(); page = listing.readPage()) {
        for (ObjectSummary object : page) {
          if (end == null || object.key().compareTo(end) <= 0) {
            visitor.accept(object);
          }
        }
        String position = page.getLast().key();
        if (end != null && position.compareTo(end) >= 0) {
          break;
        }
        if (!listing.isTruncated()) {
          continue;
        }
        for (String split : listSplitKeys(page.getFirst().key(), position)) {
          if ((end == null || split.compareTo(end) < 0) && rangePermits.tryAcquire()) {
            String splitEnd = end;
            splits.add(CompletableFuture.runAsync(() -> listRange(split, splitEnd), executor));
            end = split;
          }
        }
      }
    } finally {
      rangePermits.release();
    }
    StorageEnvironment.joinFuture(
        CompletableFuture.allOf(splits.toArray(CompletableFuture<?>[]::new)));
  }

  /**
   * Returns ASCII keys after {@code last}, in descending order. No name has a tilde, so none is a
   * directory's, whose keys SeaweedFS would skip.
   */
  private List<String> listSplitKeys(String first, String last) {
    List<String> keys = new ArrayList<>();
    for (int index = prefix.length(); index < Math.min(first.length(), last.length()); index++) {
      char character = last.charAt(index);
      if (character != first.charAt(index) || character == '/' || character >= '~') {
        break;
      }
      String key = last.substring(0, index + 1) + '~';
      if (key.compareTo(last) > 0) {
        keys.add(key);
      }
    }
    return keys;
  }
}
