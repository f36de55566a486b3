package io.roost.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressOrderTest {
  private final InetAddress first = NetUtil.createInetAddressFromIpAddressString("127.0.0.1");
  private final InetAddress second = NetUtil.createInetAddressFromIpAddressString("127.0.0.2");
  private final InetAddress third = NetUtil.createInetAddressFromIpAddressString("127.0.0.3");
  private final AddressOrder order = new AddressOrder();

  @Test
  void triesEveryAddressBeforeItReturnsToAFailedOne() {
    assertThat(sortAddresses()).containsExactly(first, second, third);
    order.recordFailure(first, 1);
    order.recordFailure(second, 2);
    assertThat(sortAddresses()).containsExactly(third, first, second);
    order.recordFailure(third, 3);
    assertThat(sortAddresses()).containsExactly(first, second, third);
  }

  @Test
  void addressThatTimedOutStaysLastUntilItsPenaltyEnds() {
    order.recordConnectTimeout(first, 0);
    order.recordFailure(second, 1);
    assertThat(sortAddresses()).containsExactly(third, second, first);
    order.recordFailure(second, AddressOrder.CONNECT_TIMEOUT_PENALTY_NANOS + 1);
    assertThat(sortAddresses()).containsExactly(third, first, second);
  }

  private List<InetAddress> sortAddresses() {
    List<InetAddress> addresses = Arrays.asList(first, second, third);
    order.sortAddresses(addresses);
    return addresses;
  }
}
