package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertFails;
import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.listIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectChecksum;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputIntegrityTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"part-0.txt", "part-0.parquet"})
  void aPartMustMatchItsHadoopChecksums(String name) throws IOException {
    byte[] content =
        name.endsWith(".txt")
            ? "123\n".repeat(40_000).getBytes(UTF_8)
            : IOUtils.resourceToByteArray("/parquet/categorical.parquet");
    Path part = writePart(name, content);
    writePart("empty.txt", new byte[0]);
    writePart("_SUCCESS", new byte[0]);
    assertThat(InputReader.readPath(directory, InputOptions.DEFAULT).rowCount()).isEqualTo(40_000);

    byte[] changed = content.clone();
    changed[100_000] ^= 1;
    for (byte[] damaged :
        List.of(changed, Arrays.copyOf(content, content.length - 2), Arrays.copyOf(content, 512))) {
      Files.write(part, damaged);
      for (Path input : List.of(directory, part)) {
        assertInvalid(() -> InputReader.readPath(input, InputOptions.DEFAULT), name + ".crc; copy");
      }
    }
    Files.delete(part);
    assertInvalid(
        () -> InputReader.readPath(directory, InputOptions.DEFAULT), "its part is missing");
  }

  @Test
  void anObjectWithoutAChecksumNeedsTwoEqualResponses() throws IOException {
    var corruptionCount = new AtomicInteger(1);
    var store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            return request.get();
          }

          @Override
          public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
            return Optional.empty();
          }

          @Override
          public void getRange(String key, long offset, MemorySegment destination) {
            super.getRange(key, offset, destination);
            int remaining = corruptionCount.getAndDecrement();
            if (remaining > 0) {
              destination.set(ValueLayout.JAVA_BYTE, remaining % 2, (byte) '3');
            }
          }
        };
    store.put("a.txt", "11\n".getBytes(UTF_8), WriteCondition.NONE);
    List<Input> inputs = List.of(new Input("s3://b/", InputResolver.listObjects(store, "b", "")));
    assertThat(listIds(InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}).ids()))
        .containsExactly(11);

    corruptionCount.set(100);
    assertFails(
        () -> InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}),
        ErrorCode.STORE_UNAVAILABLE,
        "different bytes");
  }

  private Path writePart(String name, byte[] content) throws IOException {
    ByteBuffer checksums = ByteBuffer.allocate(8 + 4 * Math.ceilDiv(content.length, 512));
    checksums.put("crc\0".getBytes(UTF_8)).putInt(512);
    for (int offset = 0; offset < content.length; offset += 512) {
      var crc = new CRC32();
      crc.update(content, offset, Math.min(512, content.length - offset));
      checksums.putInt((int) crc.getValue());
    }
    Files.write(directory.resolve("." + name + ".crc"), checksums.array());
    return Files.write(directory.resolve(name), content);
  }
}
