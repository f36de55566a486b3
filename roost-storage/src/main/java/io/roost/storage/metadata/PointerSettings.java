package io.roost.storage.metadata;

/**
 * A copy of the pointer's fields that no version record holds. Every segment has one, so a listing
 * of {@link #PREFIX} also names the segments whose pointer is missing.
 *
 * @param revision a revision of the pointer that had this epoch and policy
 * @param gaps they change only together with the epoch
 */
public record PointerSettings(
    String segment, long revision, long epoch, SegmentPolicy policy, VersionGaps gaps) {
  public static final String PREFIX = "settings/";

  public static PointerSettings of(Pointer pointer) {
    return new PointerSettings(
        pointer.segment(), pointer.revision(), pointer.epoch(), pointer.policy(), pointer.gaps());
  }

  public static String getKey(String segment) {
    return PREFIX + segment;
  }

  /** Returns whether {@code pointer} has this epoch and policy. */
  public boolean matchesPointer(Pointer pointer) {
    return epoch == pointer.epoch() && policy.equals(pointer.policy());
  }

  /** Returns whether {@code pointer} can be this revision or a successor of it. */
  public boolean precedesPointer(Pointer pointer) {
    return revision == pointer.revision()
        ? matchesPointer(pointer)
        : revision < pointer.revision() && epoch <= pointer.epoch();
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.SETTINGS, gaps.getFormatVersion());
    write(encoder);
    return encoder.finish();
  }

  /** Decodes the settings of {@code segment}. Another segment's valid settings are corrupt. */
  public static PointerSettings decode(String segment, byte[] bytes) {
    return RecordDecoder.decode(
        Format.SETTINGS, getKey(segment), bytes, decoder -> read(decoder, segment));
  }

  void write(RecordEncoder encoder) {
    encoder.writeString(segment);
    encoder.writeVarint(revision);
    encoder.writeVarint(epoch);
    policy.write(encoder);
    gaps.write(encoder);
  }

  static PointerSettings read(RecordDecoder decoder, String segment) {
    RecordDecoder.checkField("segment", decoder.readString(), segment);
    return new PointerSettings(
        segment,
        decoder.readVarint(),
        decoder.readVarint(),
        SegmentPolicy.read(decoder),
        VersionGaps.read(decoder));
  }
}
