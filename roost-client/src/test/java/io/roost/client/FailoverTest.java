package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.FakeReader.Fault;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FailoverTest {
  @AutoClose private final FakeReader owner = new FakeReader("reader-0");
  @AutoClose private final FakeReader nextChoice = new FakeReader("reader-1");
  @AutoClose private RoostClient client;

  private final Assignment assignment =
      Assignment.createDefault(List.of(owner.member, nextChoice.member), 0);
  private final String segment =
      IntStream.range(0, 100)
          .mapToObj(i -> "segment-" + i)
          .filter(name -> assignment.serving().locateSegment(name, 0).getChoice(0, 0) == 0)
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void connectClient() {
    owner.assignment = assignment;
    nextChoice.assignment = assignment;
    client = nextChoice.createClientBuilder().connect();
  }

  @Test
  void connectReplacesASilentConnectionWithinItsTimeout() {
    try (var reader = new FakeReader("reader-2")) {
      reader.ignoresNextConnection = true;
      try (var connected =
          reader.createClientBuilder().setConnectTimeout(Duration.ofSeconds(50)).connect()) {
        assertThat(connected.contains(segment, 42).getValue()).isTrue();
      }
    }
  }

  @Test
  void routesToTheDiscoveredOwner() throws InterruptedException {
    client.contains(segment, 42);
    assertThat(owner.checks.take().firstId()).isEqualTo(42);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "DISCONNECTS", "TRUNCATES_REPLIES"})
  void answersFromTheNextChoice(Fault fault) {
    owner.fault = fault;
    nextChoice.version = 2;
    var results =
        IntStream.range(0, 100).mapToObj(id -> client.containsAsync(segment, id)).toList();
    assertThat(results)
        .allSatisfy(result -> assertThat(result.join().getVersion(segment)).isEqualTo(2));
  }

  @Test
  void leavesFewExpiredChecksInTheSocketsOfAPausedReader() {
    try (var reader = new FakeReader("reader-2");
        var direct =
            reader.createClientBuilder().setCheckTimeout(Duration.ofSeconds(1)).connect()) {
      reader.fault = Fault.PAUSED;
      List<CompletableFuture<?>> checks = new ArrayList<>();
      for (int i = 0; i < 3000; i++) {
        checks.add(direct.containsEachAsync("a", new long[500]));
      }
      checks.forEach(check -> assertThat(check).failsWithin(Duration.ofSeconds(30)));

      assertThat(reader.ignoredByteCount).hasValueLessThan(500_000);
    }
  }

  @Test
  void sendsACheckThatWaitsBehindUnansweredFrames() {
    try (var reader = new FakeReader("reader-2");
        var direct =
            reader.createClientBuilder().setCheckTimeout(Duration.ofMinutes(5)).connect()) {
      reader.fault = Fault.PAUSED;
      for (int i = 0; i < 20; i++) {
        var unused = direct.containsEachAsync("a", i, i);
      }
      String longExpression = "a" + " ".repeat(50_000);
      var unused = direct.containsAsync(longExpression, 0);
      while (reader.ignoredByteCount.get() < longExpression.length()) {
        Thread.onSpinWait();
      }

      assertThat(reader.connectionCount).hasValue(1);
    }
  }

  @Test
  void answersMoreChecksThanTheWindowsHold() {
    try (var direct =
        owner.createClientBuilder().setCheckTimeout(Duration.ofMinutes(1)).connect()) {
      var checks =
          IntStream.range(0, 3000).mapToObj(i -> direct.containsEachAsync("a", new long[500]));
      assertThat(checks.toList())
          .allSatisfy(check -> assertThat(check.join().getValue()).hasSize(500).containsOnly(true));
    }
  }

  @Test
  void hedgesAnAcknowledgedCheckOnceItsReaderReportsStalledReads() throws InterruptedException {
    owner.fault = Fault.STALLED;
    nextChoice.version = 2;
    try (var connected =
        nextChoice.createClientBuilder().setCheckTimeout(Duration.ofMinutes(5)).connect()) {
      var check = connected.containsAsync(segment, 0);
      owner.checks.take();
      owner.isStoreStalled = true;
      assertThat(check.join().getVersion(segment)).isEqualTo(2);
    }
  }

  @Test
  void reportsAHedgeToTheListener() {
    owner.fault = Fault.PAUSED;
    List<String> attempts = new CopyOnWriteArrayList<>();
    AttemptListener listener = (reader, kind) -> attempts.add(kind + " " + reader);
    try (var observed = nextChoice.createClientBuilder().setAttemptListener(listener).connect()) {
      observed.contains(segment, 0);
    }
    assertThat(attempts)
        .containsExactly("FIRST " + owner.member.address(), "HEDGE " + nextChoice.member.address());
  }

  @Test
  void bypassesReaderThatIsCutOffFromTheStore() {
    owner.nextErrors.add(
        new RoostException(ErrorCode.STORE_UNAVAILABLE, "cut off", 90_000, Map.of(), null));
    nextChoice.version = 2;
    assertThat(client.contains(segment, 0).getVersion(segment)).isEqualTo(2);
  }

  @Test
  void retriesARefusedHedgeWhileTheOwnerStaysPaused() {
    owner.fault = Fault.PAUSED;
    nextChoice.version = 2;
    for (int i = 0; i < 2; i++) {
      nextChoice.nextErrors.add(
          new RoostException(ErrorCode.OVERLOADED, "busy", 5, Map.of(), null));
    }
    assertThat(client.contains(segment, 0).getVersion(segment)).isEqualTo(2);
    assertThat(nextChoice.checks).hasSize(3);
  }

  @Test
  void returnsToTheOwnerAfterItRecovers() {
    owner.fault = Fault.DISCONNECTS;
    client.contains(segment, 0);
    owner.fault = Fault.NONE;
    while (owner.checks.isEmpty()) {
      assertThat(client.contains(segment, 0).getValue()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectsEveryOtherReaderBeforeOneThatHasLostTheStore(boolean routesToOwners) {
    var eventLoops = Transports.createEventLoopGroup("test", 1);
    try (var third = new FakeReader("reader-2");
        var pool =
            new ConnectionPool(eventLoops, owner.createClientBuilder().createConnectionOptions())) {
      var members = List.of(owner.member, nextChoice.member, third.member);
      List.of(owner, nextChoice, third)
          .forEach(reader -> reader.assignment = Assignment.createDefault(members, 0));
      var settings =
          RoostClient.builder(members.stream().map(member -> member.address().toString()).toList());
      var router =
          new Router(
              pool,
              settings.setOwnerRouting(routesToOwners).createRouterSettings(),
              System::nanoTime,
              0);
      if (routesToOwners) {
        router.loadAssignment(Duration.ofMinutes(1)).join();
      }
      var route =
          new Router.Route(
              placement -> new SegmentPlacement[] {placement.locateSegment(segment, 0)}, 0);
      long nowNanos = System.nanoTime();
      List<Endpoint> selected = new ArrayList<>();
      for (int count = 0; count < 4; count++) {
        selected.add(router.findEndpoint(route, Scope.ALL, List.of(), nowNanos));
        selected.get(count).getFailureDetector().recordStoreFailure(nowNanos);
      }

      assertThat(selected.subList(0, 3)).doesNotHaveDuplicates().startsWith(selected.get(3));
    } finally {
      var unused = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  @Test
  void retriesAnOverloadOnAnotherGivenReader() {
    owner.nextErrors.add(new RoostException(ErrorCode.OVERLOADED, "full", 90_000, Map.of(), null));
    var settings =
        RoostClient.builder(
            owner.member.address().toString(), nextChoice.member.address().toString());
    try (var direct = settings.setOwnerRouting(false).connect()) {
      assertThat(direct.contains(segment, 0).getValue()).isTrue();
    }
  }

  @Test
  void reconnectsToAGivenAddressWhoseReaderHasLostTheStore() throws InterruptedException {
    try (var balancer = new FakeReader("balancer");
        var direct =
            balancer.createClientBuilder().setOwnerRouting(false).setThreadCount(1).connect()) {
      // A younger connection is kept.
      Thread.sleep(1000);
      balancer.nextErrors.add(
          new RoostException(ErrorCode.STORE_UNAVAILABLE, "cut off", 1, Map.of(), null));

      assertThat(direct.contains(segment, 0).getValue()).isTrue();
      assertThat(balancer.connectionCount).hasValueGreaterThan(1);
    }
  }

  @Test
  void learnsOfMemberChangesFromReplies() {
    owner.assignment =
        Assignment.of(1, Assignment.createDefault(List.of(nextChoice.member), 0).serving());
    nextChoice.assignment = owner.assignment;
    while (client.getReaders().size() > 1) {
      client.contains(segment, 0);
    }
    assertThat(client.getReaders()).containsExactly(nextChoice.member);
  }

  @Test
  void returnsToAnOlderEpochOnlyWhenNoReplyCarriesItsOwn() {
    var eventLoops = Transports.createEventLoopGroup("test", 1);
    RoostClientBuilder settings = owner.createClientBuilder();
    try (var pool = new ConnectionPool(eventLoops, settings.createConnectionOptions())) {
      var clock = new AtomicLong();
      var router = new Router(pool, settings.createRouterSettings(), clock::get, 0);
      var endpoint = pool.getEndpoint(owner.member);
      Duration timeout = Duration.ofMinutes(1);
      router.loadAssignment(timeout).join();
      owner.assignment = Assignment.of(-1, Assignment.EMPTY.serving());

      for (int epoch : new int[] {-1, 0, -1}) {
        router.recordEpoch(endpoint, epoch);
        clock.addAndGet(Router.MAX_EPOCH_MISMATCH.toNanos());
      }
      // A fetch would precede the ping on the same connection.
      endpoint.send(Requests.PING, timeout).join();
      assertThat(router.getMembers()).hasSize(2);

      router.recordEpoch(endpoint, -1);
      endpoint.send(Requests.PING, timeout).join();
      assertThat(router.getMembers()).isEmpty();
    } finally {
      var unused = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
