package io.roost.storage.store;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/**
 * Compares one sequential read of an object with the store's checksum of it. Not thread-safe.
 *
 * <p>A multipart upload usually has a composite checksum, which is that of its parts' checksums.
 */
public final class ObjectChecksum {
  private static final Pattern MULTIPART_ETAG = Pattern.compile("(.*)-([1-9]\\d{0,4})");
  private static final Pattern HEADER = Pattern.compile("([A-Za-z0-9+/]+=*)(-\\d+)?");

  private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 403, 404, 405, 416, 501);

  private record StoredChecksum(
      ChecksumAlgorithm algorithm, ByteBuffer value, boolean hasPartCount) {}

  private final SdkChecksum actual;
  private final ByteBuffer expected;
  private final ChecksumAlgorithm algorithm;

  /** The lengths of the parts that are not completely added. Null unless composite. */
  private final @Nullable Queue<Long> partLengths;

  private SdkChecksum partChecksum;
  private long partOffset;

  private ObjectChecksum(StoredChecksum stored, @Nullable Queue<Long> partLengths) {
    this.actual = createChecksum(stored.algorithm());
    this.algorithm = stored.algorithm();
    this.expected = stored.value();
    this.partChecksum = createChecksum(stored.algorithm());
    this.partLengths = partLengths;
  }

  /** {@code partHeads} sends a HEAD for the part with the given number. */
  static Optional<ObjectChecksum> fromHead(
      HeadObjectResponse head, IntFunction<HeadObjectResponse> partHeads) {
    if (head.eTag() == null) {
      return Optional.empty();
    }
    String etag = head.eTag().replace("\"", "");
    Optional<StoredChecksum> header =
        parseHeader(DefaultChecksumAlgorithm.CRC64NVME, head.checksumCRC64NVME())
            .or(() -> parseHeader(DefaultChecksumAlgorithm.CRC32, head.checksumCRC32()))
            .or(() -> parseHeader(DefaultChecksumAlgorithm.CRC32C, head.checksumCRC32C()))
            .or(() -> parseHeader(DefaultChecksumAlgorithm.SHA256, head.checksumSHA256()))
            .or(() -> parseHeader(DefaultChecksumAlgorithm.SHA1, head.checksumSHA1()));
    Matcher multipart = MULTIPART_ETAG.matcher(etag);
    if (!multipart.matches()
        || head.checksumType() == ChecksumType.FULL_OBJECT
        || head.checksumCRC64NVME() != null) {
      // MinIO's copy of a multipart upload has one part, but keeps the composite checksum.
      return header
          .filter(stored -> !stored.hasPartCount())
          .or(() -> parseEtag(head, etag))
          .map(stored -> new ObjectChecksum(stored, null));
    }
    return header
        .or(() -> parseEtag(head, multipart.group(1)))
        .flatMap(stored ->
            readPartLengths(head, Integer.parseInt(multipart.group(2)), partHeads)
                .map(lengths -> new ObjectChecksum(stored, lengths)));
  }

  /** Returns a reply without a length if the store refuses the HEAD of a part. */
  static HeadObjectResponse readPartHead(Supplier<HeadObjectResponse> request) {
    try {
      return request.get();
    } catch (StoreException failure) {
      // The reply to a HEAD has no error code, so its kind is always transient.
      if (failure.getCause() instanceof AwsServiceException error
          && REFUSAL_STATUSES.contains(error.statusCode())) {
        return HeadObjectResponse.builder().build();
      }
      throw failure;
    }
  }

  /** Returns empty if the store refuses {@code partNumber}, or may have ignored it. */
  private static Optional<Queue<Long>> readPartLengths(
      HeadObjectResponse head, int partCount, IntFunction<HeadObjectResponse> partHeads) {
    Queue<Long> lengths = new ArrayDeque<>();
    long remainingLength = requireNonNullElse(head.contentLength(), -1L);
    for (int number = 1; number <= partCount && remainingLength >= 0; number++) {
      // MinIO refuses a HEAD for an empty last part.
      Long length =
          remainingLength == 0 ? Long.valueOf(0) : partHeads.apply(number).contentLength();
      if (length == null || (number == 1 && partCount > 1 && length == remainingLength)) {
        return Optional.empty();
      }
      lengths.add(length);
      remainingLength -= length;
    }
    return remainingLength == 0 ? Optional.of(lengths) : Optional.empty();
  }

  private static SdkChecksum createChecksum(ChecksumAlgorithm algorithm) {
    return algorithm.equals(DefaultChecksumAlgorithm.CRC64NVME)
        ? new Crc64Nvme()
        : SdkChecksum.forAlgorithm(algorithm);
  }

  private static Optional<StoredChecksum> parseHeader(
      ChecksumAlgorithm algorithm, @Nullable String value) {
    return Optional.ofNullable(value)
        .map(HEADER::matcher)
        .filter(Matcher::matches)
        .map(header ->
            new StoredChecksum(
                algorithm,
                ByteBuffer.wrap(Base64.getDecoder().decode(header.group(1))),
                header.group(2) != null));
  }

  /** An ETag is an MD5, except with SSE-KMS or SSE-C. */
  private static Optional<StoredChecksum> parseEtag(HeadObjectResponse head, String digest) {
    boolean hasOpaqueEtag =
        head.sseCustomerAlgorithm() != null
            || (head.serverSideEncryption() != null
                && head.serverSideEncryption() != ServerSideEncryption.AES256);
    return hasOpaqueEtag || !digest.matches("\\p{XDigit}{32}")
        ? Optional.empty()
        : Optional.of(
            new StoredChecksum(
                DefaultChecksumAlgorithm.MD5,
                ByteBuffer.wrap(HexFormat.of().parseHex(digest)),
                false));
  }

  /** Adds the next bytes of the object. */
  public void addBytes(byte[] bytes) {
    if (partLengths == null) {
      actual.update(bytes, 0, bytes.length);
      return;
    }
    int offset = 0;
    while (!partLengths.isEmpty()) {
      int length = (int) Math.min(bytes.length - offset, partLengths.element() - partOffset);
      partChecksum.update(bytes, offset, length);
      offset += length;
      partOffset += length;
      if (partOffset < partLengths.element()) {
        return;
      }
      actual.update(partChecksum.getChecksumBytes());
      partChecksum = createChecksum(algorithm);
      partLengths.remove();
      partOffset = 0;
    }
  }

  /** Returns whether the added bytes are the object's. Call it once, after the last byte. */
  public boolean matchesBytes() {
    return ByteBuffer.wrap(actual.getChecksumBytes()).equals(expected);
  }
}
