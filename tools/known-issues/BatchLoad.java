import io.roost.client.RoostClient;
import io.roost.protocol.RoostException;

/**
 * Sends batches of random ids at a fixed rate, and prints the counts of attempts and outcomes.
 * Arguments: readers, expression, end of the id range, batch size, batch count, batches per second.
 */
void main(String[] arguments) throws InterruptedException {
  long endId = Long.parseLong(arguments[2]);
  int batchSize = Integer.parseInt(arguments[3]);
  int batchCount = Integer.parseInt(arguments[4]);
  long intervalNanos = 1_000_000_000L / Integer.parseInt(arguments[5]);
  Map<String, Integer> counts = new ConcurrentHashMap<>();
  var completions = new Semaphore(0);
  var random = new Random(1);
  try (RoostClient client =
      RoostClient.builder(arguments[0])
          .setAttemptListener((_, _) -> counts.merge("attempts", 1, Integer::sum))
          .setConnectTimeout(Duration.ofMinutes(2))
          .connect()) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < batchCount; index++) {
      LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
      client
          .containsEachAsync(arguments[1], random.longs(batchSize, 0, endId).toArray())
          .thenApply(_ -> "answered")
          .exceptionally(failure -> RoostException.from(failure).getCode().getWireName())
          .thenAccept(outcome -> {
            counts.merge(outcome, 1, Integer::sum);
            completions.release();
          });
    }
    completions.acquire(batchCount);
  }
  counts.forEach((name, count) -> IO.println(name + " " + count));
}
