package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.TestStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectChecksum;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.InputResolver;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptInputTest {
  private static final int PADDING_LENGTH = 9 << 20;

  /** The damage is in every response, or only in those of random access. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 1 << 20})
  void aParquetObjectOfSeveralRangesMustMatchItsEtag(long maxCorruptLength, @TempDir Path directory)
      throws IOException {
    try (TestStore server = TestStore.start(directory);
        ObjectStore store =
            StoreLocation.parse("s3://exports", server.getEndpoint().toString()).open()) {
      store.put("a.parquet", createPaddedParquet(), WriteCondition.NONE);
      assertThat(countRows(store)).isPositive();
      var corruptStore =
          new InterceptingObjectStore(store) {
            @Override
            protected <T> T intercept(
                InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
              return request.get();
            }

            @Override
            public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
              return store.readChecksum(key, retrier);
            }

            @Override
            public void getRange(String key, long offset, MemorySegment destination) {
              super.getRange(key, offset, destination);
              if (offset == 0 && destination.byteSize() <= maxCorruptLength) {
                // In the padding, so that only a checksum detects it.
                destination.asSlice(Math.min(destination.byteSize(), 60_000)).fill((byte) 1);
              }
            }
          };

      assertThatThrownBy(() -> countRows(corruptStore)).hasMessageContaining("the store returned");
    }
  }

  private static byte[] createPaddedParquet() throws IOException {
    byte[] file = Files.readAllBytes(Path.of("src/test/inputs/pandas/default-index.parquet"));
    int footerOffset =
        file.length
            - 8
            - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    return ByteBuffer.allocate(file.length + PADDING_LENGTH)
        .put(0, file, 0, footerOffset)
        .put(footerOffset + PADDING_LENGTH, file, footerOffset, file.length - footerOffset)
        .array();
  }

  private static long countRows(ObjectStore store) {
    var input = new Input("s3://exports/", InputResolver.listObjects(store, "exports", ""));
    return InputReader.readInputs(List.of(input), InputOptions.DEFAULT, _ -> {}).rowCount();
  }

  @Test
  void anObjectMustMatchItsEtag(@TempDir Path directory) {
    try (TestStore server = TestStore.start(directory)) {
      StoreLocation location = StoreLocation.parse("s3://exports", server.getEndpoint().toString());
      try (ObjectStore store = location.open();
          var resolver = new InputResolver(location, /* checksJobs= */ true)) {
        store.put("a.txt", "11\n".getBytes(UTF_8), WriteCondition.NONE);
        List<Input> inputs = List.of(resolver.resolveInput("s3://exports/a.txt"));
        assertThat(InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}).rowCount())
            .isOne();

        server.getControl().addFault(FaultRule.of(Fault.CORRUPT_BODY, 1));
        assertThatThrownBy(() -> InputReader.readInputs(inputs, InputOptions.DEFAULT, _ -> {}))
            .hasMessageContaining("differ from the object's checksum");
      }
    }
  }
}
