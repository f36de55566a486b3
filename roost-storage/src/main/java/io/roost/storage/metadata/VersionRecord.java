package io.roost.storage.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The permanent record of one version. It outlives the version's object.
 *
 * @param data the version's object, or null for a tombstone
 * @param loadId empty if the original record was lost with its pointer
 * @param publishedAt the publisher's wall clock, for audits only
 * @param source a description of where the ids came from
 * @param notes free-form annotations, and the guards that the load overrode
 */
public record VersionRecord(
    String segment,
    long version,
    @Nullable SegmentVersion data,
    String loadId,
    Instant publishedAt,
    String source,
    Map<String, String> notes) {
  public static final String PREFIX = "history/";
  public static final String REPAIR_SOURCE = "repair";

  private static final String RECOVERED_SOURCE = "catalog";
  private static final String SKIPPED_SOURCE = "skipped";

  public VersionRecord {
    if (version < 1) {
      throw new IllegalArgumentException("version must be at least 1: " + version);
    }
    notes = Collections.unmodifiableMap(new TreeMap<>(notes));
  }

  /** Reconstructs the record of a version that only the catalog knows. */
  public static VersionRecord createRecovered(CatalogEntry entry) {
    return createReconstructed(entry.segment(), entry.version(), entry.data(), RECOVERED_SOURCE);
  }

  /** Returns the record of a version that may have been acknowledged, with unknown content. */
  public static VersionRecord createLost(String segment, long version) {
    return createReconstructed(segment, version, null, "unknown");
  }

  /** Returns a {@linkplain #isLost lost} record for a number that was never acknowledged. */
  public static VersionRecord createSkipped(String segment, long version) {
    return createReconstructed(segment, version, null, SKIPPED_SOURCE);
  }

  private static VersionRecord createReconstructed(
      String segment, long version, @Nullable SegmentVersion data, String source) {
    return new VersionRecord(segment, version, data, "", Instant.EPOCH, source, Map.of());
  }

  /** Returns whether the version's load id, time, source and notes are unknown. */
  public boolean isReconstructed() {
    return loadId.isEmpty();
  }

  /** Returns whether the version's content is unknown too. The record only reserves its number. */
  public boolean isLost() {
    return isReconstructed() && !source.equals(RECOVERED_SOURCE);
  }

  public boolean isSkipped() {
    return isReconstructed() && source.equals(SKIPPED_SOURCE);
  }

  /** Returns whether {@code other}, a record with the same number, describes the same version. */
  public boolean matchesVersion(VersionRecord other) {
    return isLost() == other.isLost()
        && Objects.equals(data, other.data)
        && (loadId.equals(other.loadId) || isReconstructed() || other.isReconstructed());
  }

  /** Returns whether {@code id} is this version's load id or one of its {@link CombinedLoads}. */
  public boolean containsLoad(String id) {
    return loadId.equals(id) || CombinedLoads.findSummary(this, id).isPresent();
  }

  /**
   * Returns whether release f3adcc0, which acknowledged a version before it had a record, may have
   * published the next one. No record of that release or its successor has links.
   */
  public boolean mayHaveUnrecordedSuccessor() {
    return !notes.containsKey(HistoryLinks.NOTE) && !isRepair();
  }

  /**
   * Returns whether a repair wrote this version without a publisher. A caller can choose the same
   * source and load id, but its record then has links.
   */
  public boolean isRepair() {
    return source.equals(REPAIR_SOURCE)
        && loadId.matches(REPAIR_SOURCE + "-[0-9a-f]{16}")
        && !notes.containsKey(HistoryLinks.NOTE);
  }

  /** Returns the version's {@link TaggedVersion#tag}. */
  public long getTag() {
    return data == null ? TaggedVersion.TOMBSTONE_TAG : data.nonce();
  }

  public boolean isDeleted() {
    return data == null;
  }

  /** Returns the number of ids, which is 0 for a tombstone. */
  public long getCardinality() {
    return data == null ? 0 : data.object().cardinality();
  }

  public String getKey() {
    return getKey(segment, version);
  }

  public static String getKey(String segment, long version) {
    return getKeyPrefix(segment) + version;
  }

  static String getKeyPrefix(String segment) {
    return PREFIX + segment + "/versions/";
  }

  /** Returns the key of the record's second copy, which makes a load id look-up one request. */
  public static String getLoadKey(String segment, String loadId) {
    return getLoadKeyPrefix(segment) + HexFormat.of().formatHex(hashLoadId(loadId));
  }

  /** Returns the key of a combined load's {@linkplain CombinedLoads#splitRecord short copy}. */
  public static String getAdditionKey(String segment, String loadId) {
    return PREFIX + segment + "/additions/" + HexFormat.of().formatHex(hashLoadId(loadId));
  }

  public static String getLoadKeyPrefix(String segment) {
    return PREFIX + segment + "/loads/";
  }

  static String getLoadIndexPrefix(String segment) {
    return PREFIX + segment + "/combined/";
  }

  static String getUpdatePrefix(String segment) {
    return PREFIX + segment + "/updates/";
  }

  static byte[] hashLoadId(String loadId) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(loadId.getBytes(UTF_8));
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("the Java runtime lacks SHA-256", missing);
    }
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.HISTORY);
    encoder.writeString(segment);
    write(encoder);
    return encoder.finish();
  }

  /** Decodes the object at {@code key}. A valid record that belongs to another key is corrupt. */
  public static VersionRecord decode(String key, byte[] bytes) {
    VersionRecord record =
        RecordDecoder.decode(
            Format.HISTORY, key, bytes, decoder -> read(decoder, decoder.readString()));
    if (!key.equals(getKey(record.segment, record.version))
        && !key.equals(getLoadKey(record.segment, record.loadId))
        && !key.equals(getAdditionKey(record.segment, record.loadId))) {
      throw RecordDecoder.createCorruptionError(
          key, "it holds the record of " + record.segment + "@" + record.version);
    }
    return record;
  }

  void write(RecordEncoder encoder) {
    encoder.writeVarint(version);
    SegmentVersionCodec.write(encoder, data);
    encoder.writeString(loadId);
    encoder.writeLong(publishedAt.toEpochMilli());
    encoder.writeString(source);
    encoder.writeVarint(notes.size());
    notes.forEach((name, value) -> {
      encoder.writeString(name);
      encoder.writeString(value);
    });
  }

  static VersionRecord read(RecordDecoder decoder, String segment) {
    long version = decoder.readVarint();
    SegmentVersion data = SegmentVersionCodec.read(decoder, segment, version);
    String loadId = decoder.readString();
    Instant publishedAt = Instant.ofEpochMilli(decoder.readLong());
    String source = decoder.readString();
    Map<String, String> notes = new TreeMap<>();
    for (int remaining = decoder.readCount(); remaining > 0; remaining--) {
      notes.put(decoder.readString(), decoder.readString());
    }
    return new VersionRecord(segment, version, data, loadId, publishedAt, source, notes);
  }
}
