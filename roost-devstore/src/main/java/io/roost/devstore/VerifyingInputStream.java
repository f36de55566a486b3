package io.roost.devstore;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Function;

/** Fails at the end of a request body that does not match a checksum in the request's headers. */
final class VerifyingInputStream extends BulkInputStream {
  private record Checksum(
      String header, String algorithm, Function<byte[], String> encoder, String errorCode) {}

  private static final Checksum MD5 =
      new Checksum("Content-MD5", "MD5", Base64.getEncoder()::encodeToString, "BadDigest");
  private static final Checksum SHA_256 =
      new Checksum(
          "x-amz-content-sha256",
          "SHA-256",
          HexFormat.of()::formatHex,
          "XAmzContentSHA256Mismatch");

  private final InputStream body;
  private final Checksum checksum;
  private final String expected;
  private final MessageDigest digest;
  private boolean isVerified;

  private VerifyingInputStream(InputStream body, Checksum checksum, String expected) {
    this.body = body;
    this.checksum = checksum;
    this.expected = expected;
    this.digest = Digests.createDigest(checksum.algorithm());
  }

  /** Returns the decoded and verified content of {@code body}. */
  static InputStream openContent(HttpHeaders headers, InputStream body) {
    String payloadHash = headers.get(SHA_256.header(), "UNSIGNED-PAYLOAD");
    InputStream content = body;
    if (payloadHash.startsWith("STREAMING-")) {
      content = new AwsChunkedInputStream(body);
    } else if (!payloadHash.equals("UNSIGNED-PAYLOAD")) {
      content = new VerifyingInputStream(body, SHA_256, payloadHash);
    }
    String md5 = headers.get(MD5.header());
    return md5 == null ? content : new VerifyingInputStream(content, MD5, md5);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    int count = body.read(destination, offset, length);
    if (count >= 0) {
      digest.update(destination, offset, count);
    } else if (!isVerified) {
      if (!checksum.encoder().apply(digest.digest()).equals(expected)) {
        throw new S3Exception(
            400, checksum.errorCode(), checksum.header() + " does not match the body.");
      }
      isVerified = true;
    }
    return count;
  }
}
