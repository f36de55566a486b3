package io.roost.faults.run;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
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
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * Makes a running reader's disk reads and writes block while a file exists. Only root could hang
 * the system calls themselves, so this Java agent adds the wait to the methods that make them.
 */
public final class DiskHangAgent {
  private static final String FILES_CLASS = "io.roost.cache.disk.BlockFiles";

  private DiskHangAgent() {}

  /** Returns false if the process {@code pid} is paused, starting or gone. */
  static boolean attachAgent(long pid, Path flagFile) throws IOException {
    Path jar = flagFile.resolveSibling("disk-hang-agent.jar");
    if (!Files.exists(jar)) {
      writeJar(jar);
    }
    try {
      VirtualMachine reader = VirtualMachine.attach(Long.toString(pid));
      try {
        reader.loadAgent(jar.toString(), flagFile.toString());
      } finally {
        reader.detach();
      }
      return true;
    } catch (AttachNotSupportedException | AgentLoadException | IOException _) {
      return false;
    } catch (AgentInitializationException failure) {
      throw new IOException("the agent could not change " + FILES_CLASS, failure);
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
    byte[] changed =
        ClassFile.of()
            .transformClass(
                ClassFile.of().parse(readClass(FILES_CLASS)),
                ClassTransform.transformingMethodBodies(
                    method -> method.methodName().stringValue().matches("(read|write)Blocks"),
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
