package io.roost.query.scan.result;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The position of a paged query. It holds all state, so it works on any reader.
 *
 * <p>Its text is unpadded URL-safe Base64 of a format version byte, the range's 32-bit bounds, a
 * 64-bit version per segment, the object digest, and a CRC32C that also covers the expression's
 * text.
 *
 * @param versions the version of each segment index, which later pages must pin
 * @param objectDigest a hash of their objects' nonces
 * @param range the ids that remain
 */
public record ResultCursor(List<Long> versions, long objectDigest, IdRange range) {
  private static final byte FORMAT_VERSION = 2;
  private static final int FIXED_LENGTH = 1 + 3 * Integer.BYTES + Long.BYTES;

  /** Returns the cursor after {@code page}, a page of {@code range}, or null if it was the last. */
  public static @Nullable String encodeNext(ScanQuery query, IdRange range, ResultPage page) {
    if (page.getNextId() == ResultPage.NO_NEXT_ID) {
      return null;
    }
    byte[] bytes = new byte[getLength(query.expression())];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.put(FORMAT_VERSION).putInt((int) page.getNextId()).putInt((int) range.to());
    query.versions().forEach(version -> buffer.putLong(version.version()));
    buffer.putLong(computeObjectDigest(query));
    buffer.putInt(computeChecksum(bytes, query.expression()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Parses a cursor, or throws {@code invalid_argument} unless {@code expression} produced it. */
  public static ResultCursor decode(String cursor, Expression expression) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(cursor);
    } catch (IllegalArgumentException _) {
      throw createError(cursor);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (bytes.length != getLength(expression)
        || buffer.get() != FORMAT_VERSION
        || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes, expression)) {
      throw createError(cursor);
    }
    long from = Integer.toUnsignedLong(buffer.getInt());
    long to = Integer.toUnsignedLong(buffer.getInt());
    var versions = new ArrayList<Long>();
    while (versions.size() < expression.getSegmentCount()) {
      versions.add(Arguments.checkRange("a cursor's version", buffer.getLong(), 1, Long.MAX_VALUE));
    }
    return new ResultCursor(List.copyOf(versions), buffer.getLong(), new IdRange(from, to));
  }

  /**
   * Throws {@code corrupt_data} if the earlier pages came from other objects than {@code query}'s.
   */
  public void checkObjects(ScanQuery query) {
    if (objectDigest != computeObjectDigest(query)) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "one of the cursor's versions %s names two objects, so it is from another store or from before a restore; start again without the cursor"
              .formatted(query.getVersionsBySegment()));
    }
  }

  private static long computeObjectDigest(ScanQuery query) {
    return query.versions().stream()
        .mapToLong(SegmentVersion::nonce)
        .reduce(0, (digest, nonce) -> 31 * digest + nonce);
  }

  private static int getLength(Expression expression) {
    return FIXED_LENGTH + expression.getSegmentCount() * Long.BYTES;
  }

  private static int computeChecksum(byte[] bytes, Expression expression) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    checksum.update(expression.getText().getBytes(StandardCharsets.US_ASCII));
    return (int) checksum.getValue();
  }

  private static RoostException createError(String cursor) {
    return Arguments.createError(
        "cursor must be the next_cursor of an earlier page of the same expression, got "
            + Arguments.quoteValue(cursor));
  }
}
