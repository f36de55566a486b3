package io.roost.cli.warmup;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;

/** Until it is closed, discards what some threads write to {@link System#err}. */
final class StandardErrorFilter implements AutoCloseable {
  private final PrintStream standardError = System.err;

  @SuppressWarnings("ThreadLocalUsage") // The mark must end with this filter.
  private final InheritableThreadLocal<Boolean> isMuted = new InheritableThreadLocal<>();

  StandardErrorFilter() {
    var output =
        new FilterOutputStream(standardError) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (isMuted.get() == null) {
              out.write(bytes, offset, length);
            }
          }
        };
    System.setErr(new PrintStream(output, /* autoFlush= */ true, standardError.charset()));
  }

  /** Also mutes the threads that the current one starts, and their descendants. */
  void muteCurrentThread() {
    isMuted.set(true);
  }

  @Override
  public void close() {
    System.setErr(standardError);
  }
}
