package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class VirtualThreadsTest {
  /** Above the largest pool size of the JDK's scheduler. */
  private static final int PINNED_THREAD_COUNT = 300;

  private static final CompletableFuture<Boolean> INITIAL_VALUE = new CompletableFuture<>();

  private static final class BlockingInitializer {
    static final Object VALUE = INITIAL_VALUE.join();
  }

  @Test
  void runsTheOwnerOfAMonitorThatPinnedClassLoadersNeed() throws Exception {
    var jarMonitor = new Object();
    var isLocked = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<Boolean>();
    Thread owner =
        VirtualThreads.createUnstarted(() -> {
          synchronized (jarMonitor) {
            isLocked.complete(true);
            release.join();
          }
        });
    assertThat(owner.isVirtual()).isTrue();
    owner.start();
    isLocked.get();
    var loader =
        new ClassLoader() {
          @Override
          public Class<?> loadClass(String name) throws ClassNotFoundException {
            synchronized (jarMonitor) {
              return super.loadClass(name);
            }
          }
        };

    List<FutureTask<Object>> loads =
        startPinnedThreads(() -> Class.forName("java.util.ArrayList", false, loader));
    release.complete(true);

    for (FutureTask<Object> load : loads) {
      assertThat(load.get()).isEqualTo(ArrayList.class);
    }
  }

  @Test
  void runsANewThreadWhileOthersWaitForAClassInitializer() throws Exception {
    List<FutureTask<Object>> reads = startPinnedThreads(() -> BlockingInitializer.VALUE);
    VirtualThreads.startThread(() -> INITIAL_VALUE.complete(true));

    for (FutureTask<Object> read : reads) {
      assertThat(read.get()).isEqualTo(true);
    }
  }

  @Test
  void launcherOpensTheSchedulerConstructor() {
    assertThat(Path.of("../bin/roost"))
        .content()
        .contains("--add-opens=java.base/java.lang=ALL-UNNAMED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bitmap",
        "cache",
        "cli",
        "client",
        "devstore",
        "protocol",
        "query",
        "reader",
        "server",
        "storage",
        "writer"
      })
  void moduleStartsNoThreadOnTheDefaultScheduler(String module) throws IOException {
    try (var files = Files.walk(Path.of("../roost-" + module, "src/main/java"))) {
      assertThat(
              files.filter(
                  file -> Files.isRegularFile(file) && !file.endsWith("VirtualThreads.java")))
          .allSatisfy(file ->
              assertThat(Files.readAllLines(file))
                  .as("%s must use VirtualThreads", file)
                  .filteredOn(line ->
                      line.matches(
                          ".*(startVirtualThread|newVirtualThread|mapConcurrent|ofVirtual).*"))
                  .isEmpty());
    }
  }

  /** Returns once every thread has a carrier, which {@code action} then keeps. */
  private static List<FutureTask<Object>> startPinnedThreads(Callable<Object> action)
      throws InterruptedException {
    var mounted = new Semaphore(0);
    List<FutureTask<Object>> tasks = new ArrayList<>();
    for (int index = 0; index < PINNED_THREAD_COUNT; index++) {
      tasks.add(
          new FutureTask<>(() -> {
            mounted.release();
            return action.call();
          }));
      VirtualThreads.startThread(tasks.getLast());
    }
    mounted.acquire(PINNED_THREAD_COUNT);
    return tasks;
  }
}
