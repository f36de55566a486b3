package io.roost.faults.run;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.roost.devstore.cluster.ManagedProcess;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * Makes a running reader's disk reads and writes block or fail while a flag file exists. Only root
 * could do that to the system calls on open files, so this agent changes the methods that make
 * them.
 */
public final class DiskFaultAgent {
  static final String HANG_FLAG = "hangs";
  static final String ERROR_FLAG = "fails";

  private static final String FILES_CLASS = "io.roost.cache.disk.BlockFiles";
  private static final Set<String> METHOD_NAMES = Set.of("readBlocks", "writeBlocks");
  private static final Duration ATTACH_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private DiskFaultAgent() {}

  /** Retries while another fault has paused or killed {@code reader}, and fails on a timeout. */
  static void attachAgent(ManagedProcess reader, Path flagDirectory)
      throws IOException, InterruptedException {
    Path jar = flagDirectory.resolve("disk-fault-agent.jar");
    if (!Files.exists(jar)) {
      writeJar(jar);
    }
    long deadlineNanos = System.nanoTime() + ATTACH_TIMEOUT.toNanos();
    Exception lastFailure = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      // The signal of an attachment would end a JVM that is starting.
      long pid = reader.getPid();
      try {
        if (reader.isListening() && reader.getPid() == pid) {
          loadAgent(pid, jar, flagDirectory);
          return;
        }
      } catch (AttachNotSupportedException | AgentLoadException | IOException failure) {
        lastFailure = failure;
      } catch (AgentInitializationException failure) {
        throw new IOException("The agent could not change " + FILES_CLASS, failure);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
    throw new IOException(
        "Cannot attach to " + reader.getName() + " within " + ATTACH_TIMEOUT, lastFailure);
  }

  private static void loadAgent(long pid, Path jar, Path flagDirectory)
      throws AttachNotSupportedException,
          AgentLoadException,
          AgentInitializationException,
          IOException {
    VirtualMachine reader = VirtualMachine.attach(Long.toString(pid));
    try {
      reader.loadAgent(jar.toString(), flagDirectory.toString());
    } finally {
      reader.detach();
    }
  }

  /** Runs in the reader. */
  public static void agentmain(String flagDirectory, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    var callApplyFlags =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.ldc(flagDirectory)
                .invokestatic(
                    ClassDesc.of(DiskFaultAgent.class.getName()),
                    "applyFlags",
                    MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassModel original = ClassFile.of().parse(readClass(FILES_CLASS));
    for (String name : METHOD_NAMES) {
      if (original.methods().stream().noneMatch(method -> method.methodName().equalsString(name))) {
        throw new IllegalStateException(FILES_CLASS + " has no method " + name);
      }
    }
    byte[] changed =
        ClassFile.of()
            .transformClass(
                original,
                ClassTransform.transformingMethodBodies(
                    method -> METHOD_NAMES.contains(method.methodName().stringValue()),
                    callApplyFlags));
    instrumentation.redefineClasses(new ClassDefinition(Class.forName(FILES_CLASS), changed));
  }

  /** Runs in the reader, before each read and write of blocks. */
  public static void applyFlags(String flagDirectory) throws IOException, InterruptedException {
    while (Files.exists(Path.of(flagDirectory, HANG_FLAG))) {
      Thread.sleep(20);
    }
    if (Files.exists(Path.of(flagDirectory, ERROR_FLAG))) {
      throw new IOException("Injected input/output error");
    }
  }

  private static void writeJar(Path jar) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Agent-Class", DiskFaultAgent.class.getName());
    manifest.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (Class<?> member : DiskFaultAgent.class.getNestMembers()) {
        output.putNextEntry(new JarEntry(getResourceName(member.getName())));
        output.write(readClass(member.getName()));
      }
    }
  }

  private static byte[] readClass(String name) throws IOException {
    try (InputStream input = ClassLoader.getSystemResourceAsStream(getResourceName(name))) {
      return input.readAllBytes();
    }
  }

  private static String getResourceName(String className) {
    return className.replace('.', '/') + ".class";
  }
}
