package io.roost.bench.valkey;

import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.workload.ChunkVisitor;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A Valkey process that holds the operands of an intersection as bitmaps. */
final class ValkeyServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final int CHUNK_BYTES = ChunkVisitor.IDS_PER_CHUNK / Byte.SIZE;

  private final Query query;
  private final HostPort address;
  private final Process process;

  ValkeyServer(String program, int port, Query query, Path logFile) throws IOException {
    this.query = query;
    address = new HostPort("127.0.0.1", port);
    // Huge pages, which Roost's cache has too. Valkey disables them by default.
    var command =
        new ProcessBuilder(
            program,
            "--bind",
            address.host(),
            "--port",
            "" + port,
            "--save",
            "",
            "--disable-thp",
            "no");
    command.environment().put("JE_MALLOC_CONF", "thp:always");
    process = command.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  void loadOperands() throws IOException {
    try (RespConnection connection = waitForConnection()) {
      for (SyntheticSegment segment : query.operands()) {
        connection.writeCommand(List.of("SETBIT", segment, segment.getIdSpace().getIdAt(1), 0));
        var writer = new ChunkWriter(connection, segment);
        segment.visitChunks(1, writer);
        connection.flush();
        for (int reply = 0; reply <= writer.commandCount; reply++) {
          connection.readInteger();
        }
      }
    }
  }

  private RespConnection waitForConnection() throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        return new RespConnection(address);
      } catch (IOException refused) {
        if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("Valkey does not listen on " + address + ": see its log", refused);
        }
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }

  long readCpuMicros() {
    return LocalProcesses.readCpuMicros(process.pid());
  }

  /** Sends one {@code BITFIELD_RO} with all ids for each operand, in one write. */
  CheckSession openBatchSession() throws IOException {
    return RespConnection.openSession(
        address,
        (connection, ids) -> {
          for (SyntheticSegment operand : query.operands()) {
            List<Object> command = new ArrayList<>(List.of("BITFIELD_RO", operand));
            Arrays.stream(ids).forEach(id -> Collections.addAll(command, "GET", "u1", id));
            connection.writeCommand(command);
          }
          connection.flush();
          boolean[] members = new boolean[ids.length];
          Arrays.fill(members, true);
          for (int operand = 0; operand < query.operands().size(); operand++) {
            boolean[] bits = connection.readBits();
            for (int index = 0; index < ids.length; index++) {
              members[index] &= bits[index] != query.isExcluded(operand);
            }
          }
          return members;
        });
  }

  /** Pipelines one {@code GETBIT} for each id and operand, as an asynchronous client does. */
  CheckSession openPipelineSession() throws IOException {
    return RespConnection.openSession(
        address,
        (connection, ids) -> {
          for (long id : ids) {
            for (SyntheticSegment operand : query.operands()) {
              connection.writeCommand(List.of("GETBIT", operand, id));
            }
          }
          connection.flush();
          boolean[] members = new boolean[ids.length];
          Arrays.fill(members, true);
          for (int index = 0; index < ids.length; index++) {
            for (int operand = 0; operand < query.operands().size(); operand++) {
              members[index] &= (connection.readInteger() != 0) != query.isExcluded(operand);
            }
          }
          return members;
        });
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static final class ChunkWriter implements ChunkVisitor {
    private final RespConnection connection;
    private final SyntheticSegment segment;
    private int commandCount;

    ChunkWriter(RespConnection connection, SyntheticSegment segment) {
      this.connection = connection;
      this.segment = segment;
    }

    @Override
    public void visitValues(int key, char[] values, int valueCount) {
      visitWords(key, ChunkVisitor.createWords(values, valueCount));
    }

    @Override
    public void visitWords(int key, long[] words) {
      // Valkey numbers a byte's bits from the most significant one.
      ByteBuffer bytes = ByteBuffer.allocate(CHUNK_BYTES);
      Arrays.stream(words).map(Long::reverse).forEach(bytes::putLong);
      try {
        connection.writeCommand(
            List.of("SETRANGE", segment, (long) key * CHUNK_BYTES, bytes.array()));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      commandCount++;
    }
  }
}
