package io.roost.faults.trace;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Writes a {@link Trace} and provides its one monotonic clock. Thread-safe. */
public final class TraceWriter implements AutoCloseable {
  private final Trace trace;
  private final long originNanos = System.nanoTime();
  private final ByteBuffer block = ByteBuffer.allocate(Trace.BLOCK_BYTES);
  private final DataOutputStream queryOutput;

  /** Callers are I/O callbacks that cannot report a failure, so {@link #close} throws it. */
  private @Nullable IOException writeFailure;

  public TraceWriter(Trace trace) throws IOException {
    this.trace = trace;
    Files.createDirectories(trace.directory());
    queryOutput =
        new DataOutputStream(
            Files.newOutputStream(trace.getQueryFile(), StandardOpenOption.CREATE_NEW));
    queryOutput.writeInt(Trace.FORMAT_VERSION);
  }

  public long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  public synchronized void writeEvent(Event event) {
    String line = JsonMapper.shared().writeValueAsString(event) + "\n";
    try {
      Files.writeString(
          trace.getEventFile(event.getClass()),
          line,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException failure) {
      writeFailure = failure;
    }
  }

  public synchronized void writeQuery(QueryEvent event) {
    event.encodeTo(block);
    if (block.remaining() < QueryEvent.MAX_ENCODED_BYTES) {
      flushBlock();
    }
  }

  private void flushBlock() {
    block.flip();
    try {
      queryOutput.writeInt(block.limit());
      queryOutput.writeInt(Trace.computeChecksum(block));
      queryOutput.write(block.array(), 0, block.limit());
    } catch (IOException failure) {
      writeFailure = failure;
    }
    block.clear();
  }

  @Override
  public synchronized void close() throws IOException {
    try (queryOutput) {
      flushBlock();
      if (writeFailure != null) {
        throw writeFailure;
      }
      queryOutput.writeInt(0);
    }
  }
}
