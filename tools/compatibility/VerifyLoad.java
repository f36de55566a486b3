import io.roost.client.RoostClient;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Queries the segments of upgrade-readers and verifies each answer, until standard input ends. */
public class VerifyLoad {
  private static final String EXPRESSION = "changing EXCLUDING large";
  private static final long CHANGING_ID_LIMIT = 8_400_000;
  private static final long LARGE_ID_LIMIT = 600_000_000;
  private static final long LARGE_STRIDE = 15;

  private final RoostClient client;
  private final long startNanos = System.nanoTime();
  private final Random random = new Random();
  private final Map<String, Long> countByResult = new ConcurrentSkipListMap<>();
  private final Phaser pendingQueries = new Phaser(1);

  private VerifyLoad(RoostClient client) {
    this.client = client;
  }

  public static void main(String[] addresses) throws IOException {
    try (RoostClient client = RoostClient.connect(addresses)) {
      var load = new VerifyLoad(client);
      try (var timer = Executors.newScheduledThreadPool(2)) {
        var tasks =
            List.of(
                timer.scheduleAtFixedRate(load::sendQuery, 0, 500, TimeUnit.MICROSECONDS),
                timer.scheduleWithFixedDelay(load::verifyIterator, 0, 2, TimeUnit.SECONDS));
        System.in.readAllBytes();
        for (var task : tasks) {
          if (task.isDone()) {
            throw new AssertionError("a periodic task failed", task.exceptionNow());
          }
        }
      }
      load.pendingQueries.arriveAndAwaitAdvance();
      System.out.println(load.countByResult + "; readers: " + client.getReaders().size());
      if (load.countByResult.isEmpty()
          || !load.countByResult.keySet().stream().allMatch(result -> result.endsWith(" exact"))) {
        System.exit(1);
      }
    }
  }

  private void sendQuery() {
    int choice = random.nextInt(1000);
    long[] ids = random.longs(100, 0, CHANGING_ID_LIMIT).toArray();
    long largeId = random.nextLong(LARGE_ID_LIMIT);
    if (choice == 0) {
      recordResult(
          "count",
          client
              .countAsync(EXPRESSION)
              .thenApply(
                  result -> result.getValue() == countMembers(result.getVersion("changing"))));
    } else if (choice == 1) {
      recordResult(
          "split",
          client
              .splitAsync(EXPRESSION, IdRange.ALL, 4)
              .thenApply(result ->
                  result.getValue().stream().mapToLong(ResultPart::count).sum()
                      == countMembers(result.getVersion("changing"))));
    } else if (choice == 2) {
      recordResult(
          "explain",
          client
              .explainAsync(EXPRESSION, ids[0])
              .thenApply(result ->
                  isExact(result.getVersion("changing"), ids, result.getValue().isMember())));
    } else if (choice < 10) {
      recordResult(
          "batch",
          client
              .containsEachAsync(EXPRESSION, ids)
              .thenApply(result -> isExact(result.getVersion("changing"), ids, result.getValue())));
    } else if (choice < 500) {
      recordResult(
          "check",
          client
              .containsAsync(EXPRESSION, ids[0])
              .thenApply(result -> isExact(result.getVersion("changing"), ids, result.getValue())));
    } else {
      recordResult(
          "check",
          client
              .containsAsync("large", largeId)
              .thenApply(result -> result.getValue() == (largeId % LARGE_STRIDE == 0)));
    }
  }

  private void verifyIterator() {
    var result = client.iterateMembers(EXPRESSION);
    try (var members = result.getValue()) {
      boolean hasAllIds =
          streamMembers(result.getVersion("changing"), CHANGING_ID_LIMIT)
              .allMatch(id -> members.hasNext() && members.nextLong() == id);
      recordResult("iterator", CompletableFuture.completedFuture(hasAllIds && !members.hasNext()));
    }
  }

  private void recordResult(String kind, CompletableFuture<Boolean> verification) {
    pendingQueries.register();
    verification.whenComplete((isExact, failure) -> {
      String result = failure != null ? describeFailure(failure) : isExact ? "exact" : "wrong";
      countByResult.merge(kind + " " + result, 1L, Long::sum);
      pendingQueries.arriveAndDeregister();
    });
  }

  private String describeFailure(Throwable failure) {
    long startSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) / 5 * 5;
    return "%s at %d-%d s"
        .formatted(RoostException.from(failure).getCode(), startSeconds, startSeconds + 5);
  }

  /** A version of {@code changing} holds the multiples of this power of two. */
  private static long getStride(long version) {
    return 2L << (version % 3);
  }

  private static long countMembers(long version) {
    return CHANGING_ID_LIMIT / getStride(version) / LARGE_STRIDE * (LARGE_STRIDE - 1);
  }

  static LongStream streamMembers(long version, long idLimit) {
    return LongStream.range(0, idLimit).filter(id -> isMember(version, id));
  }

  private static boolean isMember(long version, long id) {
    return id % getStride(version) == 0 && id % LARGE_STRIDE != 0;
  }

  private static boolean isExact(long version, long[] ids, boolean... answers) {
    return IntStream.range(0, answers.length).allMatch(i -> answers[i] == isMember(version, ids[i]));
  }
}
