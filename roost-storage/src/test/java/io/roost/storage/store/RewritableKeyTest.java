package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RewritableKeyTest {
  private static final String KEY = "members/planner";

  private final ObjectStore backend = new InMemoryObjectStore();
  private final String etag = backend.put(KEY, new byte[] {1}, WriteCondition.NONE);

  @Test
  void reportsAnUnreadableObjectAsEmptyWithItsEtag() {
    backend.put("members/also-damaged", new byte[1], WriteCondition.NONE);
    backend.put("members/intact", new byte[2], WriteCondition.NONE);

    assertThat(readRepeatedly(9, key -> !key.equals("members/intact"))).isEmpty();
    assertThat(readRepeatedly(10, key -> !key.equals("members/intact")))
        .singleElement()
        .matches(object -> object.content().length == 0 && object.etag().equals(etag));
  }

  @Test
  void failsWhileTheWholeDirectoryIsThrottled() {
    backend.put("members/intact", new byte[1], WriteCondition.NONE);
    backend.put("guard/intact", new byte[1], WriteCondition.NONE);

    assertThat(readRepeatedly(100, key -> key.startsWith("members/"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.7, 0.9})
  void randomThrottlingIsNoDamage(double failureRatio) {
    backend.put("members/intact", new byte[1], WriteCondition.NONE);
    var random = new SplittableRandom(1);

    assertThat(readRepeatedly(10_000, _ -> random.nextDouble() < failureRatio))
        .isNotEmpty()
        .allMatch(object -> object.content().length == 1);
  }

  /** Returns the results of the reads that did not fail. */
  private List<StoredObject> readRepeatedly(int readCount, Predicate<String> isThrottled) {
    var store =
        new InterceptingObjectStore(backend) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (operation == Operation.GET && isThrottled.test(key)) {
              throw new StoreException(StoreException.Kind.THROTTLED, "503 for " + key);
            }
            return request.get();
          }
        };
    var key = new RewritableKey(store, KEY);
    List<StoredObject> objects = new ArrayList<>();
    for (int i = 0; i < readCount; i++) {
      try {
        objects.add(key.readObject().orElseThrow());
      } catch (StoreException failure) {
        assertThat(failure.getKind()).isEqualTo(StoreException.Kind.THROTTLED);
      }
    }
    return objects;
  }
}
