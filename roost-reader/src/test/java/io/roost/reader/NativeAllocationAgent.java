package io.roost.reader;

import com.sun.tools.attach.VirtualMachine;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent that leaks native memory in another process. */
public final class NativeAllocationAgent {
  private NativeAllocationAgent() {}

  /** Returns once process {@code pid} has allocated {@code sizeMib} over {@code duration}. */
  static void allocateIn(long pid, int sizeMib, Duration duration, Path jarDirectory)
      throws Exception {
    String className = NativeAllocationAgent.class.getName();
    String entryName = className.replace('.', '/') + ".class";
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Agent-Class", className);
    Path jar = Files.createTempFile(jarDirectory, "agent", ".jar");
    try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest);
        InputStream input = NativeAllocationAgent.class.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new JarEntry(entryName));
      input.transferTo(output);
    }
    VirtualMachine machine = VirtualMachine.attach(Long.toString(pid));
    try {
      machine.loadAgent(jar.toString(), sizeMib + "," + duration.toNanos());
    } finally {
      machine.detach();
    }
  }

  public static void agentmain(String arguments) throws InterruptedException {
    String[] fields = arguments.split(",", 2);
    int sizeMib = Integer.parseInt(fields[0]);
    long intervalNanos = Long.parseLong(fields[1]) / sizeMib;
    long startNanos = System.nanoTime();
    for (int i = 0; i < sizeMib; i++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + i * intervalNanos - System.nanoTime());
      Arena.global().allocate(1 << 20).fill((byte) 1);
    }
  }
}
