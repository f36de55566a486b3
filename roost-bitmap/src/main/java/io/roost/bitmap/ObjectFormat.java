package io.roost.bitmap;

/** The header and footer of a segment object. See docs/format.md. */
final class ObjectFormat {
  /** The bytes "RSEG". */
  static final int MAGIC = 0x47455352;

  static final int VERSION = 1;
  static final int HEADER_LENGTH = 8;
  static final int FOOTER_LENGTH = 16;

  private ObjectFormat() {}

  static byte[] encodeHeader() {
    return LittleEndian.encodeInts(MAGIC, VERSION);
  }

  static byte[] encodeFooter(ObjectDescriptor descriptor) {
    return LittleEndian.encodeInts(
        descriptor.directoryOffset(),
        descriptor.directoryLength(),
        descriptor.directoryChecksum(),
        MAGIC);
  }
}
