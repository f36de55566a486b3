package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.FakeReader.Fault;
import io.roost.client.FakeReader.ReceivedCheck;
import io.roost.client.connection.UnreachableException;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RoostClientTest {
  @AutoClose private final FakeReader reader = new FakeReader("reader");
  @AutoClose private final RoostClient client = reader.createClientBuilder().connect();

  @Test
  void matchesRepliesToConcurrentRequests() {
    var results =
        IntStream.range(0, 10_000)
            .parallel()
            .mapToObj(id -> client.containsAsync("a", id))
            .toList();
    for (int id = 0; id < results.size(); id++) {
      assertThat(results.get(id).join().getValue()).isEqualTo(id % 2 == 0);
    }
  }

  @Test
  void acceptsAddressListAndTokenAsTheEnvironmentGivesThem() {
    String address = reader.member.address().toString();
    try (var other = RoostClient.builder(address + "," + address).setToken(null).connect()) {
      assertThat(other.containsEach("a", 2, 3)).hasToString("[true, false] at {a=1}");
    }
  }

  @Test
  void usesAMemberWithoutAStoreIdButNoneOfAnotherStore() {
    try (var released = new FakeReader("released");
        var foreign = new FakeReader("foreign")) {
      released.storeIds = null;
      released.version = 2;
      foreign.storeIds = List.of("other");
      foreign.version = 3;
      reader.assignment = Assignment.createDefault(List.of(released.member, foreign.member), 0);

      try (RoostClient bound = reader.createClientBuilder().connect()) {
        assertThat(
                IntStream.range(0, 100)
                    .mapToObj(i -> bound.contains("s" + i, 2).getVersion("s" + i)))
            .contains(2L)
            .doesNotContain(3L);
        assertThat(foreign.checks).isNotEmpty();
      }
    }
  }

  @Test
  void listsTheMembershipsOfSegmentsThatAReaderHasNotPolled() {
    reader.listedSegments = List.of("s1", "s2", "s3", "s4", "s5");
    reader.unpolledSegments = List.of("s2", "s5");

    assertThat(client.listMemberships(2, "").segments()).isEqualTo(reader.listedSegments);
  }

  @Test
  void answersBatchInRequestOrder() {
    QueryResult<boolean[]> result = client.containsEach("b OR a", 4294967295L, 0, 3);
    assertThat(result.getValue()).containsExactly(false, true, false);
    assertThat(result.getVersions()).containsExactly(Map.entry("b", 1L), Map.entry("a", 1L));
  }

  @Test
  void rejectsInvalidArgumentsWithoutSending() {
    assertThatThrownBy(() -> client.contains("a", 1L << 32)).hasMessageContaining("got 4294967296");
    assertThatThrownBy(() -> client.contains("a", -1)).hasMessageContaining("got -1");
    assertThatThrownBy(() -> client.containsEach("a", new long[10_001]))
        .hasMessageContaining("got 10001");
    assertThat(reader.checks).isEmpty();
  }

  @Test
  void sendsLastSeenVersionsAcrossExpressionsExceptForPinnedSegments() {
    reader.version = 7;
    client.contains("a", 0);
    client.contains("a@3", 0);
    client.contains("b OR a", 0);
    assertThat(reader.checks)
        .extracting(ReceivedCheck::versions)
        .containsExactly(List.of(0L), List.of(0L), List.of(0L, 7L));
  }

  @Test
  void reportsDeletedSegmentAndRemembersItsTombstone() {
    reader.nextErrors.add(
        new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "deleted", 0, Map.of("a", 9L), null));
    assertThatThrownBy(() -> client.contains("a", 0))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SEGMENT_NOT_FOUND);
    reader.version = 10;
    client.contains("a", 0);
    assertThat(reader.checks)
        .extracting(ReceivedCheck::versions)
        .containsExactly(List.of(0L), List.of(9L));
  }

  @Test
  void retriesNoEarlierThanTheHint() {
    reader.nextErrors.add(new RoostException(ErrorCode.OVERLOADED, "busy", 150, Map.of(), null));
    long startNanos = System.nanoTime();
    assertThat(client.contains("a", 0).getValue()).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
        .isGreaterThanOrEqualTo(150);
    assertThat(reader.checks).hasSize(2);
  }

  @Test
  void returnsRefusalWhoseHintExceedsTheTimeout() {
    reader.nextErrors.add(new RoostException(ErrorCode.OVERLOADED, "busy", 90_000, Map.of(), null));
    assertThatThrownBy(() -> client.contains("a", 0))
        .hasFieldOrPropertyWithValue("retryAfterMillis", 90_000);
  }

  @Test
  void timesOutAndCancelsTheRequest() throws InterruptedException {
    reader.fault = Fault.STALLED;
    try (var shortTimeoutClient =
        reader.createClientBuilder().setCheckTimeout(Duration.ofSeconds(2)).connect()) {
      assertThatThrownBy(() -> shortTimeoutClient.contains("a", 0)).hasMessageContaining("timeout");
      reader.cancelledRequestIds.take();
    }
  }

  @Test
  void largeBatchOutlastsOnlyTheDefaultCheckTimeout() {
    assertReplyTimeout(client, 500, Duration.ofSeconds(5));
    assertReplyTimeout(client, 501, Duration.ofSeconds(60));
    try (var shortTimeoutClient =
        reader.createClientBuilder().setCheckTimeout(Duration.ofSeconds(2)).connect()) {
      assertReplyTimeout(shortTimeoutClient, 501, Duration.ofSeconds(2));
    }
  }

  private static void assertReplyTimeout(RoostClient sender, int idCount, Duration expected) {
    long startNanos = System.nanoTime();
    CompletableFuture<?> batch = sender.containsEachAsync("a OR b", new long[idCount]);
    long elapsedNanos = System.nanoTime() - startNanos;

    assertThat(((PendingQuery<?, ?>) batch).getReplyDeadline().getRemainingNanos(startNanos))
        .isBetween(expected.toNanos(), expected.toNanos() + elapsedNanos);
  }

  @Test
  void reportsReaderUnavailableWhenARetryStartsAfterTheDeadline() {
    reader.fault = Fault.TRUNCATES_REPLIES;
    Duration timeout = Duration.ofMillis(500);
    AttemptListener retryDelayer =
        (address, kind) -> {
          long resumeNanos = System.nanoTime() + timeout.toNanos();
          while (kind == AttemptListener.Kind.RETRY && resumeNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(resumeNanos - System.nanoTime());
          }
        };
    try (var delayedClient =
        reader
            .createClientBuilder()
            .setCheckTimeout(timeout)
            .setAttemptListener(retryDelayer)
            .connect()) {
      assertThatThrownBy(() -> delayedClient.contains("a", 0))
          .hasFieldOrPropertyWithValue("code", ErrorCode.READER_UNAVAILABLE);
    }
  }

  @Test
  void propagatesCancellation() throws InterruptedException {
    reader.fault = Fault.STALLED;
    var result = client.containsAsync("a", 0);
    reader.checks.take();
    assertThat(result.cancel(false)).isTrue();
    reader.fault = Fault.NONE;
    // The first request can overtake the cancellation; the second cannot.
    client.contains("a", 2);
    client.contains("a", 4);
    assertThat(reader.cancelledRequestIds).hasSize(1);
  }

  @Test
  void failsOnMalformedReplyAndThenReconnects() {
    reader.fault = Fault.TRUNCATES_REPLIES;
    try (var shortTimeoutClient =
        reader.createClientBuilder().setCheckTimeout(Duration.ofSeconds(2)).connect()) {
      assertThatThrownBy(() -> shortTimeoutClient.contains("a", 0))
          .hasFieldOrPropertyWithValue("code", ErrorCode.READER_UNAVAILABLE);
      reader.fault = Fault.NONE;
      assertThat(shortTimeoutClient.contains("a", 0).getValue()).isTrue();
    }
  }

  @Test
  void failsQueriesInFlightOnClose() {
    reader.fault = Fault.STALLED;
    var result = client.containsAsync("a", 0);
    client.close();
    assertThatThrownBy(result::join)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.READER_UNAVAILABLE);
    assertThatThrownBy(() -> client.contains("a", 0)).hasMessage("the client is closed");
  }

  @Test
  void authenticatesOnConnect() {
    reader.token = "secret";
    assertThatThrownBy(() -> reader.createClientBuilder().connect())
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    try (var authenticated = reader.createClientBuilder().setToken("secret").connect()) {
      assertThat(authenticated.contains("a", 0).getValue()).isTrue();
    }
  }

  @Test
  void connectReportsARefusalAlthoughAnotherSeedTimesOut() {
    reader.token = "secret";
    try (var paused = new FakeReader("paused")) {
      paused.fault = Fault.PAUSED;
      var builder =
          RoostClient.builder(
                  reader.member.address().toString(), paused.member.address().toString())
              .setConnectTimeout(Duration.ofSeconds(3));

      assertThatThrownBy(builder::connect)
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void reportsAStoreMismatchAlthoughTheRetryTimesOut() {
    var attemptCount = new AtomicInteger();
    AttemptListener faultInjector =
        (address, kind) -> {
          reader.storeIds = List.of("foreign");
          reader.fault =
              switch (attemptCount.incrementAndGet()) {
                case 1 -> Fault.DISCONNECTS;
                // The second attempt may share a probe's connection that is already closing.
                case 2, 3 -> Fault.NONE;
                default -> Fault.PAUSED;
              };
        };
    var builder = reader.createClientBuilder().setCheckTimeout(Duration.ofSeconds(3));
    try (var bound = builder.setAttemptListener(faultInjector).connect()) {
      assertThatThrownBy(() -> bound.contains("a", 0))
          .isInstanceOf(UnreachableException.class)
          .hasMessageContainingAll("serves store foreign", "did not reply");
    }
  }

  @Test
  void namesTheReaderThatCannotBeReached() {
    reader.fault = Fault.DISCONNECTS;
    assertThatThrownBy(() -> reader.createClientBuilder().connect())
        .hasMessageContaining("reader " + reader.member.address());
  }
}
