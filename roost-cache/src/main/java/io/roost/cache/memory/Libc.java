package io.roost.cache.memory;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls the C library. Every call links its function again, so this is not for hot paths. */
@SuppressWarnings("restricted")
public final class Libc {
  public static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private Libc() {}

  /** Calls a function that returns an integer or an address. */
  public static long callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IllegalStateException("The call to " + name + " failed", failure);
    }
  }
}
