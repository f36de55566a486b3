package io.roost.writer.input;

import java.io.InputStream;
import java.util.List;

/** One export: a single file or stream, or the parts of a directory or prefix in name order. */
public record Input(String name, List<InputPart> parts) {
  public Input {
    parts = List.copyOf(parts);
  }

  /**
   * Returns an input that reads {@code stream} to its end, by default as text, and leaves it open.
   */
  public static Input ofStream(String name, InputStream stream) {
    return new Input(name, List.of(new StreamPart(name, stream, false)));
  }

  /**
   * Like {@link #ofStream}, but refuses text without a line break, because {@code curl -d} removes
   * them.
   */
  public static Input ofFormData(String name, InputStream stream) {
    return new Input(name, List.of(new StreamPart(name, stream, true)));
  }
}
