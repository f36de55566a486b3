package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.query.memory.MemoryPlan;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A warm-up shares the memory of the reader beside which it runs. */
class WarmUpMemoryTest {
  private static final MemoryPlan MEMORY = ReaderFleet.MEMORY;

  private final ReaderFleet fleet = new ReaderFleet();

  @BeforeEach
  void startWarmUp() {
    fleet.warmUp = new CompletableFuture<>();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void warmUpTakesHeapFromTheElasticBudgetsAndEndsIfTheyHaveTooLittle() {
    ReaderServer reader = createReader(MEMORY);
    var checkBudget = reader.getServices().admission().getCheckBudget();
    long initialLimitBytes = checkBudget.getLimitBytes();
    reader.setWarmUpHeapBytes(MEMORY.heapBytes() / 4);
    waitUntil(() -> reader.getFleet().isPlanner());
    assertThat(fleet.warmUp).isNotDone();

    reader.setWarmUpHeapBytes(MEMORY.heapBytes());
    waitUntil(reader::isReady);
    assertThat(checkBudget.getLimitBytes()).isLessThan(initialLimitBytes);

    reader.setWarmUpHeapBytes(0);
    waitUntil(() -> checkBudget.getLimitBytes() == initialLimitBytes);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void warmUpEndsWhenTheReaderHasNoCacheLeftToRelease() {
    long limitBytes = 1 << 20;
    ReaderServer reader =
        createReader(
            new MemoryPlan(
                limitBytes,
                MEMORY.heapBytes(),
                MEMORY.runtimeBytes(),
                MEMORY.networkBytes(),
                MEMORY.tlsHeapBytes(),
                MEMORY.fetchBytes(),
                MEMORY.cacheBytes()));
    waitUntil(() -> reader.getFleet().isPlanner());
    assertThat(fleet.warmUp).isNotDone();

    reader.enforceMemoryLimit();
    waitUntil(reader::isReady);
  }

  private ReaderServer createReader(MemoryPlan memory) {
    var options = new ConnectionOptions("", null);
    return fleet.createReader(
        new ReaderSettings(new HostPort("127.0.0.1", 0), null, null, "", memory, 1, options, null));
  }
}
