package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class FailureLogTest {
  @Test
  void warnsOnceInTenSecondsWithSuppressedCount() {
    var events = new ArrayDeque<SubstituteLoggingEvent>();
    var nanos = new AtomicLong();
    var log = new FailureLog(new SubstituteLogger("test", events, false), nanos::get);
    for (int index = 0; index < 25; index++) {
      log.logFailure(InetSocketAddress.createUnresolved("client", 1), new OutOfMemoryError());
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
    }
    assertThat(events).extracting(event -> event.getArguments().get(1)).containsExactly(0L, 9L, 9L);
  }
}
