package io.roost.writer.input;

import java.io.IOException;
import java.io.InputStream;

/** One file, object or stream of an input. */
public interface InputPart {
  /** Returns the path or URL that error messages name. */
  String getName();

  /** Opens the stored bytes. Only a {@link SeekablePart} can be opened more than once. */
  InputStream openStream() throws IOException;

  /** Throws unless the bytes read so far belong to one complete version of the part. */
  void verifyComplete() throws IOException;

  InputFormat getDefaultFormat();
}
