package io.roost.query.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  private static final int MAX_NICE_VALUE = 19;

  /** A priority cannot be raised again, so this runs in a JVM of its own. */
  static void main() {
    CompilerPriority.lowerOptimizingCompiler();
    for (String name : new String[] {"C1 Compiler", "C2 Compiler"}) {
      int threadId = CompilerPriority.findThreadIds(name).getFirst();
      System.out.println(CompilerPriority.getNiceValue(threadId));
    }
  }

  @Test
  void lowersOnlyTheOptimizingCompiler() throws Exception {
    int niceValue = CompilerPriority.getNiceValue(0);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                CompilerPriorityTest.class.getName())
            .start();

    assertThat(process.inputReader().readAllLines())
        .endsWith(
            Integer.toString(niceValue),
            Integer.toString(
                Math.min(MAX_NICE_VALUE, niceValue + CompilerPriority.NICE_INCREMENT)));
  }
}
