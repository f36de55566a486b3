package io.roost.writer.input;

import java.io.IOException;

/** A part that can be read repeatedly and at any offset, from any thread. */
interface SeekablePart extends InputPart {
  long getLength();

  byte[] readRange(long offset, int length) throws IOException;
}
