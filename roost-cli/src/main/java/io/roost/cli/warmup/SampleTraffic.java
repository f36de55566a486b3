package io.roost.cli.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.client.RoostClient;
import io.roost.protocol.HostPort;
import io.roost.storage.publish.Publisher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Segments of every container type, and requests for them in every protocol. The compiler omits
 * branches that never ran, so variety matters more than volume.
 */
final class SampleTraffic {
  private static final List<SampleSegment> SHARED_SEGMENTS =
      List.of(
          new SampleSegment("bitmaps-a", 11, 1, 120_000),
          new SampleSegment("bitmaps-b", 13, 1, 100_000),
          new SampleSegment("arrays", 53, 1, 80_000),
          new SampleSegment("runs", 50_000, 1000, 50));

  private static final int AUDIENCE_SIZE_COUNT = 11;
  private static final int NATIVE_BURST_COUNT = 80;
  private static final int TEXT_CHECK_COUNT = 40;
  private static final int BATCH_SIZE = 300;

  private record Check(String expression, long id) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<SampleSegment> audiences;
  private final Publisher publisher;
  private final String token;

  SampleTraffic(Publisher publisher, String token, int audienceCount) {
    audiences = IntStream.range(0, audienceCount).mapToObj(SampleTraffic::createAudience).toList();
    this.publisher = publisher;
    this.token = token;
  }

  private static SampleSegment createAudience(int index) {
    int shift = index % AUDIENCE_SIZE_COUNT;
    return new SampleSegment("audience-" + index, 800_003 >> shift, 1, 20 << shift);
  }

  void publishSegments() {
    SHARED_SEGMENTS.forEach(this::publishSegment);
    audiences.forEach(this::publishSegment);
  }

  /** Publishes one version, which causes misses, and sends some of each kind of request. */
  void sendRound(RoostClient client, HostPort reader)
      throws IOException, InterruptedException, ExecutionException {
    publishSegment(selectSegment(audiences));
    for (int burst = 0; burst < NATIVE_BURST_COUNT; burst++) {
      sendNativeChecks(client, burst % 2 == 0 ? 16 : 1);
    }
    SampleSegment segment = selectSegment(SHARED_SEGMENTS);
    long[] ids = IntStream.range(0, BATCH_SIZE).mapToLong(_ -> segment.selectId(random)).toArray();
    client.containsEach(createCheck().expression(), ids);
    Arrays.sort(ids);
    client.containsEach(createCheck().expression(), ids);
    client.count("bitmaps-a AND bitmaps-b EXCLUDING " + segment.name());
    client.count("bitmaps-a AND bitmaps-b EXCLUDING " + selectSegment(audiences).name());
    sendTextChecks(reader, "", this::encodeHttpCheck, "{\"member\":");
    sendTextChecks(reader, encodeRespCommand("AUTH", token), SampleTraffic::encodeRespCheck, ":");
  }

  private void publishSegment(SampleSegment segment) {
    publisher.publishSegment(segment.name(), segment.buildIds());
  }

  private SampleSegment selectSegment(List<SampleSegment> segments) {
    return segments.get(random.nextInt(segments.size()));
  }

  private Check createCheck() {
    SampleSegment segment = selectSegment(random.nextBoolean() ? SHARED_SEGMENTS : audiences);
    String filter =
        switch (random.nextInt(3)) {
          case 0 -> "";
          case 1 -> " AND bitmaps-b EXCLUDING arrays";
          default ->
              " OR %s OR runs EXCLUDING %s EXCLUDING arrays"
                  .formatted(selectSegment(audiences).name(), selectSegment(audiences).name());
        };
    return new Check(segment.name() + filter, segment.selectId(random));
  }

  private void sendNativeChecks(RoostClient client, int checkCount)
      throws InterruptedException, ExecutionException {
    List<CompletableFuture<?>> replies = new ArrayList<>();
    while (replies.size() < checkCount) {
      Check check = createCheck();
      replies.add(client.containsAsync(check.expression(), check.id()));
    }
    for (CompletableFuture<?> reply : replies) {
      reply.get();
    }
  }

  /** Sends checks on a new connection. Each reply must end with a line of {@code answerPrefix}. */
  private void sendTextChecks(
      HostPort reader, String handshake, Function<Check, String> encoder, String answerPrefix)
      throws IOException {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(reader.toSocketAddress());
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(handshake.getBytes(US_ASCII));
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      for (int index = 0; index < TEXT_CHECK_COUNT; index++) {
        socket.getOutputStream().write(encoder.apply(createCheck()).getBytes(US_ASCII));
        readAnswer(input, answerPrefix);
      }
    }
  }

  private static void readAnswer(BufferedReader input, String answerPrefix) throws IOException {
    while (true) {
      String line = input.readLine();
      if (line != null && line.startsWith(answerPrefix)) {
        return;
      }
      if (line == null || line.startsWith("-") || line.startsWith("{")) {
        throw new IOException(
            "Expected a reply that starts with " + answerPrefix + ", got " + line);
      }
    }
  }

  private String encodeHttpCheck(Check check) {
    return ("GET /v1/contains?q=" + check.expression().replace(" ", "%20") + "&id=" + check.id())
        + (" HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n");
  }

  private static String encodeRespCheck(Check check) {
    return encodeRespCommand("SISMEMBER", check.expression(), Long.toString(check.id()));
  }

  private static String encodeRespCommand(String... arguments) {
    var command = new StringBuilder("*").append(arguments.length).append("\r\n");
    for (String argument : arguments) {
      command.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
    return command.toString();
  }
}
