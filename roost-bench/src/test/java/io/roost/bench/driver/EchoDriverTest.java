package io.roost.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bench.report.Metric;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.TestSettings;
import io.roost.bench.stub.EchoHandler;
import io.roost.bench.stub.StubServer;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EchoDriverTest {
  @AutoClose
  private final StubServer server = EchoHandler.startServer(StubServer.ANY_LOOPBACK_PORT);

  /** The run started a minute ago, so nothing sleeps. The rate is 2,000 checks a second. */
  @Test
  void sendsAtTheCheckRateBeforeTheRunAndAtALowRateDuringIt() {
    Instant start = Instant.now().minusSeconds(60);
    var run = new RunContext(TestSettings.createSettings(0, 20, 1), start);
    RunResult result = run.recorder.getResult(start, List.of(0));

    try (var client = new EchoClient(List.of(server.getAddress()), 1)) {
      new EchoDriver(run, client).sendEchoes();

      assertThat(client.readTotals(0).get(Metric.ECHO_REQUESTS)).isBetween(4_900L, 6_100L);
      assertThat(client.readTotals(0).get(Metric.ECHO_CPU_MICROS)).isPositive();
    }
    assertThat(result.idlePeriod().echoLatencies().getTotalCount()).isBetween(3_500L, 4_500L);
    assertThat(result.sumMeasuredSeconds().echoLatencies().getTotalCount()).isBetween(600L, 1_000L);
    assertThat(result.problems()).isEmpty();
  }

  @Test
  void serverRefusesAnAddressThatIsInUse() {
    assertThatThrownBy(() -> EchoHandler.startServer(server.getAddress()))
        .hasMessageStartingWith("cannot listen on " + server.getAddress());
  }
}
