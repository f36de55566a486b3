package io.roost.devstore;

import java.io.IOException;
import java.io.InputStream;

/** A stream that derives its single-byte read from its array read. */
abstract class BulkInputStream extends InputStream {
  @Override
  public abstract int read(byte[] destination, int offset, int length) throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }
}
