package io.roost.cli.warmup;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The classes that checks run. The JVM compiles a method of its ahead-of-time cache as soon as the
 * method's class is initialized, so initializing them early moves that work before the first check.
 * See journal/decisions/restart-under-load.md.
 */
public final class RequestClasses {
  private static final Pattern CLASS_FILE =
      Pattern.compile(
          "io/roost/(cache|protocol|client/(rpc|connection)|query/(check|admission|plan|version)"
              + "|reader/(net|wire|peer|fill))/.*\\.class");

  private RequestClasses() {}

  /**
   * Initializes those that the jars on the class path contain. Call it before other threads use
   * them, because static initializers that need each other could deadlock.
   */
  public static void initializeAll() {
    for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (Path.of(path).getFileName().toString().matches("roost-.*\\.jar")) {
        try (var jar = new ZipFile(path)) {
          jar.stream()
              .map(ZipEntry::getName)
              .filter(CLASS_FILE.asMatchPredicate())
              .forEach(RequestClasses::initializeClass);
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
  }

  private static void initializeClass(String fileName) {
    try {
      Class.forName(fileName.replace(".class", "").replace('/', '.'));
    } catch (ClassNotFoundException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
