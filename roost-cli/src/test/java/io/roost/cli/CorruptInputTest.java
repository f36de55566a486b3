package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.TestStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.InputResolver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorruptInputTest {
  @Test
  void anObjectMustMatchItsEtag(@TempDir Path directory) {
    try (TestStore server = TestStore.start(directory)) {
      StoreLocation location = StoreLocation.parse("s3://exports", server.getEndpoint().toString());
      try (ObjectStore store = location.open();
          var resolver = new InputResolver(location)) {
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
