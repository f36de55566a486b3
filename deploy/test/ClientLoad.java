import io.roost.client.RoostClient;

/**
 * Verifies checks and counts through one Java client until standard input ends. Any failed request
 * ends the process. Arguments: a reader's address, the token file and the trusted certificates.
 */
void main(String[] arguments) throws InterruptedException {
  var endOfInput = CompletableFuture.supplyAsync(IO::readln);
  try (var client =
      RoostClient.builder(arguments[0])
          .setTokenFile(Path.of(arguments[1]))
          .enableTls(Path.of(arguments[2]))
          .setConnectTimeout(Duration.ofMinutes(1))
          .setCheckTimeout(Duration.ofMinutes(1))
          .connect()) {
    long requestCount = 0;
    for (; !endOfInput.isDone(); requestCount++) {
      long id = (requestCount % 4096) << 20;
      boolean isCorrect =
          requestCount % 100 == 0
              ? client.count("spread").getValue() == 2048
              : client.contains("spread", id).getValue() == (requestCount % 2 == 0);
      if (!isCorrect) {
        throw new AssertionError("wrong answer to request " + requestCount);
      }
      if (requestCount == 0) {
        IO.println("started");
      }
      Thread.sleep(2);
    }
    IO.println(requestCount);
  }
}
