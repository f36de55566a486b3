package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallContextTest {
  @Test
  void busyTimerOfOneClientDelaysNoOther() {
    var started = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<Boolean>();
    var result = new CompletableFuture<Boolean>();
    try {
      new CallContext((reader, kind) -> {}, 0)
          .timer.accept(
              () -> {
                started.complete(true);
                release.join();
              },
              0);
      started.join();
      new CallContext((reader, kind) -> {}, 0).timer.accept(() -> result.complete(true), 0);

      assertThat(result).succeedsWithin(Duration.ofSeconds(60));
    } finally {
      release.complete(true);
    }
  }
}
