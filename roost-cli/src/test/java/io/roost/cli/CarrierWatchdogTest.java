package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CarrierWatchdogTest {
  private static final int CARRIER_COUNT = 2;
  private static final int PINNED_THREAD_COUNT = 300;

  @ParameterizedTest
  @ValueSource(strings = {"loading", "initialization"})
  void commandContinuesWhenAClassPinsEveryCarrier(String phase, @TempDir Path directory)
      throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=" + CARRIER_COUNT,
                "-cp",
                System.getProperty("java.class.path"),
                PinnedCommand.class.getName(),
                phase)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(120, TimeUnit.SECONDS)).as("the process exited").isTrue();
      assertThat(Files.readString(log)).contains("finished=" + PINNED_THREAD_COUNT);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs {@link Main}, and pins the carriers when it prints its usage error. */
  static final class PinnedCommand {
    private static final Semaphore STARTED = new Semaphore(0);
    private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

    private PinnedCommand() {}

    static void main(String[] arguments) {
      System.setErr(
          new PrintStream(
              new OutputStream() {
                @Override
                public void write(int value) {
                  if (!RELEASE.isDone()) {
                    pinCarriers(arguments[0].equals("loading"));
                  }
                }
              }));
      Main.main(new String[] {"count", "--unknown"});
    }

    /** The pinned threads wait for a virtual thread that starts only after all of them. */
    private static void pinCarriers(boolean isLoading) {
      var finished = new Semaphore(0);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index = 0; index < PINNED_THREAD_COUNT; index++) {
          var loader = new BlockingLoader();
          var _ =
              threads.submit(() -> {
                STARTED.release();
                Object result =
                    isLoading
                        ? Class.forName("java.util.BitSet", false, loader)
                        : BlockingInitializer.VALUE;
                finished.release();
                return result;
              });
        }
        STARTED.acquireUninterruptibly(PINNED_THREAD_COUNT);
        threads.execute(() -> RELEASE.complete(true));
      }
      System.out.println("finished=" + finished.availablePermits());
    }

    private static final class BlockingLoader extends ClassLoader {
      @Override
      public Class<?> loadClass(String name) throws ClassNotFoundException {
        RELEASE.join();
        return super.loadClass(name);
      }
    }

    private static final class BlockingInitializer {
      static final Object VALUE = RELEASE.join();
    }
  }
}
