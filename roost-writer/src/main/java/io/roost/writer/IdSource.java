package io.roost.writer;

import io.roost.writer.input.Input;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.ReadListener;
import java.util.List;

/** Ids that are read after a load has fixed its base version. */
@FunctionalInterface
public interface IdSource {
  InputIds readIds(ReadListener listener);

  static IdSource of(List<Input> inputs, InputOptions options) {
    return listener -> InputReader.readInputs(inputs, options, listener);
  }
}
