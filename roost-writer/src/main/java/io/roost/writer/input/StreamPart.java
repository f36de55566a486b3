package io.roost.writer.input;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Standard input, a pipe or a request body. Its creator closes {@code stream}. */
record StreamPart(String name, InputStream stream, boolean isFormData) implements InputPart {
  @Override
  public String getName() {
    return name;
  }

  @Override
  public InputStream openStream() {
    return CloseShieldInputStream.wrap(stream);
  }

  @Override
  public void verifyComplete() throws IOException {
    if (stream.read() >= 0) {
      throw new IOException("bytes follow the end of the data");
    }
  }

  @Override
  public InputFormat getDefaultFormat() {
    return InputFormat.TEXT;
  }
}
