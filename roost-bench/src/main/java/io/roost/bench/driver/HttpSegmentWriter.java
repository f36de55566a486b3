package io.roost.bench.driver;

import io.roost.bench.workload.Change;
import io.roost.bench.workload.RoaringBitmaps;
import io.roost.bench.workload.SyntheticSegment;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.databind.json.JsonMapper;

/**
 * Publishes through writer services, as their documentation tells an HTTP client to: it chooses a
 * load id, reads a start version, and sends both with every attempt.
 */
final class HttpSegmentWriter implements SegmentWriter {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final JsonMapper JSON = new JsonMapper();

  private final List<URI> writers;
  private final @Nullable String token;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  HttpSegmentWriter(List<URI> writers, @Nullable String token) {
    this.writers = writers;
    this.token = token;
  }

  @Override
  public long publishNextVersion(
      SyntheticSegment segment, boolean prefersUpdate, Runnable afterLastByte) {
    URI writer = writers.get(ThreadLocalRandom.current().nextInt(writers.size()));
    String path = "/v1/segments/" + segment.getName();
    String loadId = "?load_id=" + UUID.randomUUID();
    long startVersion =
        requestVersion(HttpRequest.newBuilder(writer.resolve(path + "/version" + loadId)));
    long expectedVersion = startVersion + 1;
    String parameters = loadId + "&start_version=" + startVersion + "&format=roaring";
    RoaringBitmap ids;
    if (prefersUpdate && segment.getChange(expectedVersion).isUpdate()) {
      Change change = segment.getChange(expectedVersion);
      parameters += change.addedIds().length > 0 ? "&mode=add" : "&mode=remove";
      ids =
          RoaringBitmap.bitmapOf(Arrays.stream(change.getIds()).mapToInt(id -> (int) id).toArray());
    } else {
      parameters += "&allow_removals=true";
      ids = RoaringBitmaps.createBitmap(segment, expectedVersion);
    }
    long version =
        requestVersion(
            HttpRequest.newBuilder(writer.resolve(path + parameters))
                .PUT(createBody(ids, afterLastByte)));
    if (version != expectedVersion) {
      throw new IllegalStateException(
          segment + " was published as version " + version + ", expected " + expectedVersion);
    }
    return version;
  }

  private static HttpRequest.BodyPublisher createBody(RoaringBitmap ids, Runnable afterLastByte) {
    ids.runOptimize();
    byte[] bytes = new byte[ids.serializedSizeInBytes()];
    ids.serialize(ByteBuffer.wrap(bytes));
    return BodyPublishers.fromPublisher(
        BodyPublishers.ofInputStream(() ->
            new ByteArrayInputStream(bytes) {
              @Override
              public void close() {
                afterLastByte.run();
              }
            }),
        bytes.length);
  }

  /** Repeats a request that got no response, a 429 or a 5xx, and returns its {@code version}. */
  private long requestVersion(HttpRequest.Builder builder) {
    if (token != null) {
      builder.header("Authorization", "Bearer " + token);
    }
    HttpRequest request = builder.timeout(TIMEOUT).build();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      String failure;
      boolean isRetryable = true;
      try {
        HttpResponse<String> response = client.sendAsync(request, BodyHandlers.ofString()).join();
        if (response.statusCode() == 200) {
          return JSON.readTree(response.body()).required("version").asLong();
        }
        failure = response.statusCode() + " " + response.body();
        isRetryable = response.statusCode() == 429 || response.statusCode() >= 500;
      } catch (CompletionException unanswered) {
        failure = String.valueOf(unanswered.getCause());
      }
      if (!isRetryable || System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(request.method() + " " + request.uri() + ": " + failure);
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
