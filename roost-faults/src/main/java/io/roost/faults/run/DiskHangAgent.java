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
 * Makes a running reader's disk reads and writes block while a file exists. Only root could hang
 * the system calls themselves, so this Java agent adds the wait to the methods that make them.
 */
public final class DiskHangAgent {
  private static final String FILES_CLASS = "io.roost.cache.disk.BlockFiles";
  private static final Set<String> METHOD_NAMES = Set.of("readBlocks", "writeBlocks");
  private static final Duration ATTACH_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private DiskHangAgent() {}

  /** Retries while another fault has paused or killed {@code reader}, and fails on a timeout. */
  static void attachAgent(ManagedProcess reader, Path flagFile)
      throws IOException, InterruptedException {
    Path jar = flagFile.resolveSibling("disk-hang-agent.jar");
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
          loadAgent(pid, jar, flagFile);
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

  private static void loadAgent(long pid, Path jar, Path flagFile)
      throws AttachNotSupportedException,
          AgentLoadException,
          AgentInitializationException,
          IOException {
    VirtualMachine reader = VirtualMachine.attach(Long.toString(pid));
    try {
      reader.loadAgent(jar.toString(), flagFile.toString());
    } finally {
      reader.detach();
    }
  }

  /** Runs in the reader. */
  public static void agentmain(String flagFile, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    var callWait =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.ldc(flagFile)
                .invokestatic(
                    ClassDesc.of(DiskHangAgent.class.getName()),
                    "waitWhileExists",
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
                    callWait));
    instrumentation.redefineClasses(new ClassDefinition(Class.forName(FILES_CLASS), changed));
  }

  /** Runs in the reader, before each read and write of blocks. */
  public static void waitWhileExists(String flagFile) throws InterruptedException {
    while (Files.exists(Path.of(flagFile))) {
      Thread.sleep(20);
    }
  }

  private static void writeJar(Path jar) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Agent-Class", DiskHangAgent.class.getName());
    manifest.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (Class<?> member : DiskHangAgent.class.getNestMembers()) {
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
