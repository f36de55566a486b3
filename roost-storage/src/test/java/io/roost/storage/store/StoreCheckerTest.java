package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class StoreCheckerTest {
  @Test
  void reportsAStoreThatLetsTwoWritersWin() {
    Map<String, Integer> loserCounts = new ConcurrentHashMap<>();
    ObjectStore store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          @SuppressWarnings("unchecked") // Only put fails here, and it returns a String.
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            try {
              return request.get();
            } catch (StoreException failure) {
              if (loserCounts.merge(key, 1, Integer::sum) > 1) {
                throw failure;
              }
              return (T) "\"etag\"";
            }
          }
        };

    assertThat(new StoreChecker(store, 8, 3).runChecks())
        .filteredOn(result -> result.violation() != null)
        .containsExactly(
            new StoreChecker.Result("If-None-Match is atomic", "2 of 8 writers won round 1"),
            new StoreChecker.Result("If-Match is atomic", "2 of 8 writers won round 1"));
  }

  /** On MinIO, a delete that empties a directory can fail a concurrent PUT in it. */
  @Test
  void concurrentDeletesNeverEmptyTheirDirectory() {
    Set<String> keys = new HashSet<>();
    var emptyingDeleteCount = new AtomicInteger();
    ObjectStore store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          protected synchronized <T> T intercept(
              Operation operation, String key, Supplier<T> request) {
            if (key.contains("/deleted/") && operation == Operation.PUT) {
              keys.add(key);
            } else if (operation == Operation.DELETE && keys.remove(key) && keys.isEmpty()) {
              emptyingDeleteCount.incrementAndGet();
            }
            return request.get();
          }
        };

    assertThat(new StoreChecker(store, 2, 1).runChecks())
        .allMatch(result -> result.violation() == null);
    assertThat(emptyingDeleteCount).as("only the final clean-up empties it").hasValue(1);
  }

  @Test
  void reportsAStoreWhoseListingEndsAtDeletedKeys() {
    var deleteCount = new AtomicInteger();
    ObjectStore store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          @SuppressWarnings("unchecked") // A listing returns a ListPage.
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            deleteCount.addAndGet(operation == Operation.DELETE ? 1 : 0);
            return operation == Operation.LIST && deleteCount.get() > 1002
                ? (T) new ListPage(List.of(), "")
                : request.get();
          }
        };

    assertThat(new StoreChecker(store, 2, 1).runChecks())
        .filteredOn(result -> result.violation() != null)
        .extracting(StoreChecker.Result::property)
        .containsExactly("listings continue past deleted keys");
  }
}
