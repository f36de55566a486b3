package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.ObjectKey;
import java.util.HashSet;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelListingTest {
  private static final int KEY_COUNT = 60_000;

  @ParameterizedTest
  @ValueSource(strings = {"numbered", "unpadded", "hashed", "random"})
  void visitsEveryKeyOnceInSeveralRanges(String shape) {
    var store =
        new InterceptingObjectStore(new InMemoryObjectStore().enableShortPages(1)) {
          // Like SeaweedFS, it skips the keys of a directory that startAfter names.
          @Override
          public ListPage listPage(String prefix, String startAfter, String token) {
            boolean isDirectory = shape.equals("hashed") && startAfter.matches("data/\\w\\w");
            return super.listPage(prefix, isDirectory ? startAfter + "/~" : startAfter, token);
          }

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            return request.get();
          }
        };
    var random = new Random(1);
    Set<String> keys = new HashSet<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      keys.add(createKey(shape, index, random));
    }
    keys.forEach(key -> store.put(key, new byte[0], WriteCondition.NONE));
    store.put("dataset", new byte[0], WriteCondition.NONE);
    Queue<String> visited = new ConcurrentLinkedQueue<>();
    var splitCount = new AtomicInteger();
    Executor executor =
        task -> {
          splitCount.incrementAndGet();
          Thread.startVirtualThread(task);
        };

    ParallelListing.forEachObject(
        store, "data/", StoreRetrier.NONE, executor, object -> visited.add(object.key()));

    assertThat(visited.size()).isEqualTo(keys.size());
    assertThat(Set.copyOf(visited).equals(keys)).isTrue();
    assertThat(splitCount).hasValueGreaterThan(3);
  }

  /** Random names include the split keys themselves. */
  private static String createKey(String shape, int index, Random random) {
    return switch (shape) {
      case "numbered" -> "data/audience-%09d".formatted(index);
      case "unpadded" -> "data/" + index;
      case "hashed" ->
          new ObjectKey("s" + (index % 2 == 0 ? index : index % 20), index, 0, index).format();
      default ->
          random
              .ints(random.nextInt(1, 9), 0, 8)
              .map("-.09_z~é"::charAt)
              .collect(
                  () -> new StringBuilder("data/"),
                  StringBuilder::appendCodePoint,
                  StringBuilder::append)
              .toString();
    };
  }
}
