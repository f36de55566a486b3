package io.roost.cli.query;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Unbuffered standard output. It records the write failure that a {@code PrintStream} discards. */
public final class StandardOutput extends OutputStream {
  public static final StandardOutput STREAM = new StandardOutput();

  private final OutputStream destination = new FileOutputStream(FileDescriptor.out);
  private volatile @Nullable IOException failure;

  private StandardOutput() {}

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      destination.write(bytes, offset, length);
    } catch (IOException writeFailure) {
      failure = writeFailure;
      throw writeFailure;
    }
  }

  public @Nullable IOException getFailure() {
    return failure;
  }

  /** Returns whether the consumer stopped reading, as {@code head} does. */
  public boolean isPipeClosed() {
    IOException lastFailure = failure;
    return lastFailure != null && "Broken pipe".equals(lastFailure.getMessage());
  }
}
