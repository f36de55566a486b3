package io.roost.query.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.roost.cache.memory.Libc;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.FunctionDescriptor;

/**
 * Reads this process's resident set size on Linux. Unlike {@link ResidentMemory#read}, a sample
 * needs no heap and no new file descriptor, which an overloaded reader may lack. Not thread-safe.
 */
final class ResidentSizeSampler implements Closeable {
  private final long pageBytes = Libc.callFunction("getpagesize", FunctionDescriptor.of(JAVA_INT));
  private final byte[] line = new byte[64];
  private final RandomAccessFile file;

  ResidentSizeSampler() throws IOException {
    file = new RandomAccessFile("/proc/self/statm", "r");
  }

  long readResidentBytes() throws IOException {
    file.seek(0);
    int length = file.read(line);
    long pageCount = 0;
    // The second field counts the resident pages.
    for (int i = 0, fieldIndex = 0; i < length; i++) {
      if (line[i] == ' ') {
        fieldIndex++;
      } else if (fieldIndex == 1) {
        pageCount = 10 * pageCount + line[i] - '0';
      }
    }
    return pageCount * pageBytes;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
