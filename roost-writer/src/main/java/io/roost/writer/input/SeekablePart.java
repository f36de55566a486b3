package io.roost.writer.input;

import java.io.IOException;
import java.time.Instant;

/** A part that can be read repeatedly and at any offset, from any thread. */
interface SeekablePart extends InputPart {
  long getLength();

  byte[] readRange(long offset, int length) throws IOException;

  Instant getLastModified();

  @Override
  default InputFormat getDefaultFormat() {
    return InputFormat.fromPart(this);
  }
}
