package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AddressRotationTest {
  private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress IPV6 = InetAddress.ofLiteral("::1");

  private final AtomicLong nanos = new AtomicLong();
  private final AddressRotation rotation =
      new AddressRotation(_ -> new InetAddress[] {FIRST, SECOND, IPV6}, nanos::get);

  @Test
  void rotatesWithinThePreferredFamily() throws UnknownHostException {
    assertThat(rotation.resolve("store")).containsExactly(FIRST, SECOND, IPV6);
    assertThat(rotation.resolve("store")).containsExactly(SECOND, FIRST, IPV6);
    assertThat(rotation.resolve("store")).endsWith(IPV6);
  }

  @Test
  void failedAddressIsLastFor30Seconds() throws UnknownHostException {
    rotation.recordFailure(FIRST);
    assertThat(rotation.resolve("store")).containsExactly(SECOND, IPV6, FIRST);
    nanos.set(Duration.ofSeconds(31).toNanos());
    assertThat(rotation.resolve("store")).endsWith(IPV6);
  }
}
