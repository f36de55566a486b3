package io.roost.storage.store;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/** Compares one sequential read of an object with the store's checksum of it. Not thread-safe. */
public final class ObjectChecksum {
  private final SdkChecksum actual;
  private final byte[] expected;

  private ObjectChecksum(ChecksumAlgorithm algorithm, byte[] expected) {
    this.actual = SdkChecksum.forAlgorithm(algorithm);
    this.expected = expected;
  }

  /** CRC-64/NVME is not used, because the SDK computes it only with a native library. */
  static Optional<ObjectChecksum> fromHead(HeadObjectResponse head) {
    // By default, a multipart upload has only a checksum of its parts' checksums.
    if (head.eTag() == null
        || (head.eTag().contains("-") && head.checksumType() != ChecksumType.FULL_OBJECT)) {
      return Optional.empty();
    }
    return parseHeader(DefaultChecksumAlgorithm.CRC32, head.checksumCRC32())
        .or(() -> parseHeader(DefaultChecksumAlgorithm.CRC32C, head.checksumCRC32C()))
        .or(() -> parseHeader(DefaultChecksumAlgorithm.SHA256, head.checksumSHA256()))
        .or(() -> parseHeader(DefaultChecksumAlgorithm.SHA1, head.checksumSHA1()))
        .or(() -> parseEtag(head));
  }

  private static Optional<ObjectChecksum> parseHeader(
      ChecksumAlgorithm algorithm, @Nullable String value) {
    return Optional.ofNullable(value)
        .filter(text -> text.matches("[A-Za-z0-9+/]+=*"))
        .map(text -> new ObjectChecksum(algorithm, Base64.getDecoder().decode(text)));
  }

  /** An ETag is the content's MD5, except after a multipart upload or with SSE-KMS or SSE-C. */
  private static Optional<ObjectChecksum> parseEtag(HeadObjectResponse head) {
    boolean hasOpaqueEtag =
        head.sseCustomerAlgorithm() != null
            || (head.serverSideEncryption() != null
                && head.serverSideEncryption() != ServerSideEncryption.AES256);
    return Optional.of(head.eTag().replace("\"", ""))
        .filter(etag -> !hasOpaqueEtag && etag.matches("\\p{XDigit}{32}"))
        .map(etag ->
            new ObjectChecksum(DefaultChecksumAlgorithm.MD5, HexFormat.of().parseHex(etag)));
  }

  /** Adds the next bytes of the object. */
  public void addBytes(byte[] bytes) {
    actual.update(bytes, 0, bytes.length);
  }

  /** Returns whether the added bytes are the object's. Call it once, after the last byte. */
  public boolean matchesBytes() {
    return Arrays.equals(actual.getChecksumBytes(), expected);
  }
}
