package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RateLimitedLoggerTest {
  @Test
  void countsTheWarningsThatItDrops() {
    List<String> lines = new ArrayList<>();
    var nanos = new AtomicLong();
    var logger = new RateLimitedLogger((line, _) -> lines.add(line), nanos::get);

    List.of("a", "b", "c").forEach(logger::logMessage);
    nanos.set(Duration.ofSeconds(10).toNanos());
    logger.logMessage("d");

    assertThat(lines).containsExactly("a", "d (2 more since the last warning)");
  }
}
