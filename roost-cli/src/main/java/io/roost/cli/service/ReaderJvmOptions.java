package io.roost.cli.service;

import io.roost.cli.Main;
import io.roost.protocol.RoostException;
import io.roost.query.memory.JvmLimits;
import io.roost.query.memory.MemoryPlan;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Prints the JVM options that depend on a reader's arguments. {@code bin/roost} runs it. */
final class ReaderJvmOptions {
  private ReaderJvmOptions() {}

  static void main(String[] arguments) {
    System.out.println(String.join(" ", planJvmLimits(arguments).toJvmOptions()));
  }

  /** Invalid {@code arguments} get the smallest limits, under which the command reports them. */
  static JvmLimits planJvmLimits(String... arguments) {
    try {
      CommandLine commandLine =
          Main.createCommandLine(arguments).parseArgs(arguments).asCommandLineList().getLast();
      return commandLine.<ReaderCommand>getCommand().planJvmLimits();
    } catch (ParameterException | RoostException _) {
      return JvmLimits.create(MemoryPlan.MIN_LIMIT_BYTES, false, false);
    }
  }
}
