import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Pages through a result over HTTP until upgrade-readers is done, and sends each cursor to a random
 * reader. Fails unless every result is exact and cursors crossed releases in both directions.
 *
 * <p>Arguments: the work directory of upgrade-readers, and the readers' addresses.
 */
public class VerifyPaging {
  private static final long ID_LIMIT = 1_000_000;
  private static final String TARGET =
      "/v1/members?q=changing+EXCLUDING+large&limit=2000&to=" + (ID_LIMIT - 1);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);

  private record Page(String release, JsonNode body) {}

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final Random random = new Random();
  private final Map<String, Long> cursorCounts = new TreeMap<>();
  private final Path workDirectory;
  private final List<String> addresses;

  private VerifyPaging(Path workDirectory, List<String> addresses) {
    this.workDirectory = workDirectory;
    this.addresses = addresses;
  }

  public static void main(String[] arguments) throws InterruptedException {
    var paging =
        new VerifyPaging(Path.of(arguments[0]), List.of(arguments).subList(1, arguments.length));
    while (Files.exists(paging.workDirectory.resolve("upgrading"))) {
      paging.verifyResult();
    }
    System.out.println("Cursors: " + paging.cursorCounts);
    if (!paging.cursorCounts.keySet().containsAll(List.of("old to new", "new to old"))) {
      throw new AssertionError("cursors did not cross releases in both directions");
    }
  }

  private void verifyResult() throws InterruptedException {
    Page page = fetchPage(TARGET);
    long version = page.body().get("versions").get("changing").asLong();
    LongStream.Builder ids = LongStream.builder();
    page.body().get("ids").forEach(id -> ids.add(id.asLong()));
    while (page.body().hasNonNull("next_cursor")) {
      Page next = fetchPage(TARGET + "&cursor=" + page.body().get("next_cursor").asString());
      next.body().get("ids").forEach(id -> ids.add(id.asLong()));
      cursorCounts.merge(page.release() + " to " + next.release(), 1L, Long::sum);
      page = next;
    }
    long[] expectedIds = VerifyLoad.streamMembers(version, ID_LIMIT).toArray();
    int index = Arrays.mismatch(ids.build().toArray(), expectedIds);
    if (index >= 0) {
      throw new AssertionError("the result of version " + version + " is wrong at index " + index);
    }
  }

  /** Retries only after a connection failure or a retryable status, as a load balancer does. */
  private Page fetchPage(String target) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PAGE_TIMEOUT.toNanos();
    String lastFailure;
    do {
      Thread.sleep(REQUEST_INTERVAL);
      String address = addresses.get(random.nextInt(addresses.size()));
      var request = HttpRequest.newBuilder(URI.create("http://" + address + target));
      try {
        HttpResponse<String> response =
            client.send(request.timeout(PAGE_TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 200) {
          boolean isUpgraded = Files.exists(workDirectory.resolve("upgraded-" + address));
          return new Page(isUpgraded ? "new" : "old", JsonMapper.shared().readTree(response.body()));
        }
        lastFailure = address + " replied " + response.body();
        if (response.statusCode() != 429 && response.statusCode() != 503) {
          break;
        }
      } catch (IOException failure) {
        lastFailure = address + " failed with " + failure;
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new AssertionError("GET " + target + ": " + lastFailure);
  }
}
