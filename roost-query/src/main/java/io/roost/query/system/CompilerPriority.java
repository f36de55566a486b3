package io.roost.query.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.roost.cache.memory.Libc;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The share of busy cores that HotSpot's optimizing compiler, C2, gets on Linux.
 *
 * <p>C2 has over half a minute of work in a new reader. With an equal share it starves the event
 * loops and C1, which alone ends interpretation. Unlike a Java thread, it delays no safepoint while
 * it waits for a core. The JVM's own option would lower both compilers. See
 * journal/decisions/restart-under-load.md.
 */
public final class CompilerPriority {
  /** Leaves C2 a ninth of another thread's share, so that it still finishes on a busy machine. */
  static final int NICE_INCREMENT = 10;

  private static final int PRIO_PROCESS = 0;

  private CompilerPriority() {}

  /** Lowers the priority of the C2 threads that exist, unless the system refuses. */
  public static void lowerOptimizingCompiler() {
    for (int threadId : findThreadIds("C2 Compiler")) {
      var _ =
          Libc.callFunction(
              "setpriority",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
              PRIO_PROCESS,
              threadId,
              getNiceValue(threadId) + NICE_INCREMENT);
    }
  }

  static int getNiceValue(int threadId) {
    return (int)
        Libc.callFunction(
            "getpriority",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
            PRIO_PROCESS,
            threadId);
  }

  static List<Integer> findThreadIds(String namePrefix) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> readName(thread).startsWith(namePrefix))
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      // The thread has ended.
      return "";
    }
  }
}
