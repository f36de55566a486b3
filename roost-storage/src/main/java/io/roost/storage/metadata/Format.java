package io.roost.storage.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The kinds of metadata record. Each starts with its magic number and format version. */
enum Format {
  POINTER("RPTR"),
  HISTORY("RHIS"),
  SETTINGS("RSET"),
  MARK("RMRK"),
  EXPIRY_MARK("REXP"),
  CLOCK_LOG("RCLK"),
  HEAD("RHED"),
  TAIL("RTAL"),
  GUARD("RGRD"),
  HINT("RHNT"),
  TICKET("RTKT"),
  LOAD_INDEX_MARKER("RLIM"),
  LOAD_INDEX_BLOCK("RLIB"),
  LOAD_KEY_RANGE("RLKR"),
  LOAD_KEY_AUDIT("RLKA"),
  CHANGE_SET("RCHG"),
  CHANGE_INDEX("RCHI"),
  CHANGE_BLOCK("RCHB"),
  START("RSTA"),
  UPDATE_IDS("RUPD"),
  UPDATE_MARKER("RUPM"),
  ID_INDEX_PAGE("RIDP"),
  ABORT("RABT"),
  SNAPSHOT_BLOCK("RSNP");

  static final int VERSION = 1;

  /** The first version of a pointer, or of its settings, that has {@link VersionGaps}. */
  static final int VERSION_WITH_GAPS = 2;

  /** The first version with an abort filter and a policy revision. */
  static final int VERSION_WITH_POLICY_REVISION = 3;

  /**
   * The version in which every pointer and its settings are written. It has no new field, but
   * publishers that do not know short update checksums and the abort records of tokens refuse it.
   */
  static final int VERSION_WITH_LOAD_NAMES = 4;

  private final int magic;

  Format(String magic) {
    this.magic = ByteBuffer.wrap(magic.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  int getMaxVersion() {
    return this == POINTER || this == SETTINGS ? VERSION_WITH_LOAD_NAMES : VERSION;
  }

  boolean isFormatOf(byte[] record) {
    return record.length >= Integer.BYTES
        && ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN).getInt() == magic;
  }

  int getMagic() {
    return magic;
  }
}
