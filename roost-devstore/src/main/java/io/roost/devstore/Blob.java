package io.roost.devstore;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * An immutable file: content, then metadata, then the metadata's length, its CRC32C and the format
 * version.
 *
 * @param length the object's size in bytes
 * @param uploadId for a multipart object, the upload whose parts hold the content; otherwise ""
 */
record Blob(String key, Path file, long length, String etag, long modifiedMillis, String uploadId) {
  private static final int FORMAT_VERSION = 1;
  private static final int FOOTER_LENGTH = 3 * Integer.BYTES;

  /** Returns the bytes that follow the content. */
  byte[] encodeTrailer() throws IOException {
    ByteArrayOutputStream trailer = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(trailer);
    output.writeUTF(key);
    output.writeLong(length);
    output.writeUTF(etag);
    output.writeLong(modifiedMillis);
    output.writeUTF(uploadId);
    byte[] metadata = trailer.toByteArray();
    output.writeInt(metadata.length);
    output.writeInt(computeChecksum(metadata));
    output.writeInt(FORMAT_VERSION);
    return trailer.toByteArray();
  }

  static Blob readTrailer(Path file) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long footerOffset = input.length() - FOOTER_LENGTH;
      if (footerOffset < 0) {
        throw new IOException(file + " is too short for an object file");
      }
      byte[] footerBytes = new byte[FOOTER_LENGTH];
      input.seek(footerOffset);
      input.readFully(footerBytes);
      DataInputStream footer = new DataInputStream(new ByteArrayInputStream(footerBytes));
      int metadataLength = footer.readInt();
      int checksum = footer.readInt();
      int formatVersion = footer.readInt();
      if (formatVersion != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + formatVersion + ", expected " + FORMAT_VERSION);
      }
      if (metadataLength < 0 || metadataLength > footerOffset) {
        throw new IOException(file + " has an invalid metadata length " + metadataLength);
      }
      byte[] metadata = new byte[metadataLength];
      input.seek(footerOffset - metadataLength);
      input.readFully(metadata);
      if (computeChecksum(metadata) != checksum) {
        throw new IOException(file + " has a metadata checksum mismatch");
      }
      DataInputStream fields = new DataInputStream(new ByteArrayInputStream(metadata));
      return new Blob(
          fields.readUTF(),
          file,
          fields.readLong(),
          fields.readUTF(),
          fields.readLong(),
          fields.readUTF());
    }
  }

  private static int computeChecksum(byte[] metadata) {
    CRC32C checksum = new CRC32C();
    checksum.update(metadata);
    return (int) checksum.getValue();
  }
}
