package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.storage.publish.GeneratedLoadIds;
import io.roost.storage.publish.LoadOptions;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The load ids that markers hold. An id is a marker's whole content, so it includes a checksum: the
 * last 8 digits of a version 8 UUID. Release 11b557a reads those too, and wrote version 4 UUIDs.
 */
final class MarkerIds {
  private static final Pattern FORMAT = Pattern.compile("[0-9a-f-]{36}(?:\\.after-\\d{1,18})?");
  private static final int UUID_VERSION_INDEX = 14;
  private static final int CHECKSUM_START_INDEX = 28;
  private static final int CHECKSUM_END_INDEX = 36;

  private MarkerIds() {}

  static String createId(LoadOptions options) {
    var uuid = new StringBuilder(UUID.randomUUID().toString());
    uuid.setCharAt(UUID_VERSION_INDEX, '8');
    return insertChecksum(GeneratedLoadIds.formatId(uuid.toString(), options));
  }

  static boolean isIntact(String id) {
    return FORMAT.matcher(id).matches()
        && (id.charAt(UUID_VERSION_INDEX) == '4' || id.equals(insertChecksum(id)));
  }

  private static String insertChecksum(String id) {
    String prefix = id.substring(0, CHECKSUM_START_INDEX);
    String suffix = id.substring(CHECKSUM_END_INDEX);
    var checksum = new CRC32C();
    checksum.update((prefix + suffix).getBytes(UTF_8));
    return prefix + HexFormat.of().toHexDigits((int) checksum.getValue()) + suffix;
  }
}
