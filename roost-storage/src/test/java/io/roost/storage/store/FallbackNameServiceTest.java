package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FallbackNameServiceTest {
  private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");

  private final AtomicInteger lookupCount = new AtomicInteger();

  @Test
  void returnsTheLatestAddressesThatALookupFound() throws UnknownHostException {
    var service =
        new FallbackNameService(
            host ->
                switch (lookupCount.incrementAndGet()) {
                  case 2 -> new InetAddress[] {FIRST};
                  case 4 -> new InetAddress[] {SECOND};
                  default -> throw new UnknownHostException(host);
                },
            Duration.ofHours(1));

    assertThatThrownBy(() -> service.resolveHost("store")).isInstanceOf(UnknownHostException.class);
    for (InetAddress expected : new InetAddress[] {FIRST, FIRST, SECOND, SECOND}) {
      assertThat(service.resolveHost("store")).containsExactly(expected);
    }
  }

  @Test
  void aSlowLookupDelaysNoConnectionAndAppliesLater() throws Exception {
    var slowResult = new CompletableFuture<InetAddress>();
    var service =
        new FallbackNameService(
            _ -> new InetAddress[] {lookupCount.incrementAndGet() == 1 ? FIRST : slowResult.join()},
            Duration.ofMillis(1));

    for (int i = 0; i < 5; i++) {
      assertThat(service.resolveHost("store")).containsExactly(FIRST);
    }
    assertThat(lookupCount).hasValueLessThanOrEqualTo(2);

    slowResult.complete(SECOND);
    while (!service.resolveHost("store")[0].equals(SECOND)) {
      Thread.sleep(1);
    }
  }
}
