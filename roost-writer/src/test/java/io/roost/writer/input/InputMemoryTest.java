package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputMemoryTest {
  private static final int PART_COUNT = 8;

  @TempDir Path directory;

  @Test
  void theBuffersOfOpenPartsAreReserved() throws IOException {
    for (int index = 0; index < PART_COUNT; index++) {
      Files.writeString(directory.resolve(index + ".txt"), "1234567\n".repeat(100_000));
    }
    assertFails(() -> countRows(16 << 20), ErrorCode.OVERLOADED, "no memory");
    assertThat(countRows(32 << 20)).isEqualTo(PART_COUNT * 100_000L);
  }

  @Test
  void smallPartsNeedLittleMemory() throws IOException {
    for (int index = 0; index < PART_COUNT; index++) {
      Files.write(directory.resolve(index + ".txt.zst"), Zstd.compress("1\n".getBytes(UTF_8)));
    }
    assertThat(countRows(1 << 16)).isEqualTo(PART_COUNT);
  }

  @Test
  void theWindowOfEveryZstdFrameIsReservedAndLargeOnesDoNotOverlap() throws IOException {
    for (int index = 0; index < PART_COUNT; index++) {
      try (OutputStream file = Files.newOutputStream(directory.resolve(index + ".txt.zst"))) {
        file.write(Zstd.compress("1\n".getBytes(UTF_8)));
        try (var frame = new ZstdOutputStream(file).setWindowLog(27)) {
          frame.write("2\n".getBytes(UTF_8));
        }
      }
    }
    assertFails(() -> countRows(100 << 20), ErrorCode.OVERLOADED, "no memory");
    assertThat(countRows(200 << 20)).isEqualTo(2L * PART_COUNT);
  }

  private long countRows(long maxBufferBytes) {
    var listener =
        new ReadListener() {
          private final AtomicLong bufferBytes = new AtomicLong();

          @Override
          public void addRows(long rowCount) {}

          @Override
          public void addBuffers(long byteCount) {
            if (bufferBytes.addAndGet(byteCount) > maxBufferBytes) {
              throw new RoostException(ErrorCode.OVERLOADED, "no memory");
            }
          }
        };
    return InputReader.readInputs(
            List.of(InputResolver.resolvePath(directory)), InputOptions.DEFAULT, listener)
        .rowCount();
  }
}
