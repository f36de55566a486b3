package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The pointer's fields that no version record holds. Every segment has a copy of them, so a listing
 * of {@link #PREFIX} also names the segments whose pointer is missing.
 *
 * @param revision rises with every write of the pointer, so that no content and no ETag repeats
 * @param epoch rises with every fence; only an object uploaded under this epoch can be published
 * @param gaps the numbers that are no versions, which may include those after the current one. They
 *     change only together with the epoch.
 * @param extensions the named settings of a later release. They never change what a version holds,
 *     so readers ignore them. They may restrict writes, so this release writes no successor.
 */
public record PointerSettings(
    String segment,
    long revision,
    long epoch,
    RevisedPolicy revisedPolicy,
    VersionGaps gaps,
    AbortFilter aborts,
    Map<String, Long> extensions) {
  public static final String PREFIX = "settings/";

  public PointerSettings {
    extensions = Collections.unmodifiableMap(new TreeMap<>(extensions));
  }

  static PointerSettings createInitial(String segment, SegmentPolicy policy, AbortFilter aborts) {
    return new PointerSettings(
        segment, 0, 0, new RevisedPolicy(policy, 0), VersionGaps.NONE, aborts, Map.of());
  }

  public static PointerSettings of(Pointer pointer) {
    return pointer.settings();
  }

  public static String getKey(String segment) {
    return PREFIX + segment;
  }

  public SegmentPolicy policy() {
    return revisedPolicy.policy();
  }

  /** Returns whether {@code pointer} has this epoch, policy and abort filter. */
  public boolean matchesPointer(Pointer pointer) {
    return epoch == pointer.epoch() && hasSameGuards(pointer.settings());
  }

  /** Returns whether no policy change and no abort lies between this and {@code other}. */
  public boolean hasSameGuards(PointerSettings other) {
    return revisedPolicy.equals(other.revisedPolicy) && aborts.equals(other.aborts);
  }

  /** Returns whether {@code pointer} can be this revision or a successor of it. */
  public boolean precedesPointer(Pointer pointer) {
    return revision == pointer.revision()
        ? matchesPointer(pointer) || isEarlierInitial()
        : revision < pointer.revision() && epoch <= pointer.epoch();
  }

  /** Returns whether these are a new segment's settings from before the update retention. */
  private boolean isEarlierInitial() {
    return equals(createInitial(segment, new SegmentPolicy(1, Duration.ZERO), AbortFilter.EMPTY));
  }

  /** Fails with {@code internal} if there is an extension. */
  public void checkWritable() {
    if (!extensions.isEmpty()) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "segment %s has the settings %s, which this release does not support; upgrade it"
              .formatted(segment, extensions.keySet()));
    }
  }

  /** Returns the settings of a later write of the pointer, such as a repair. */
  public PointerSettings withPosition(long newRevision, long newEpoch, VersionGaps newGaps) {
    checkWritable();
    return new PointerSettings(
        segment, newRevision, newEpoch, revisedPolicy, newGaps, aborts, extensions);
  }

  /** Returns this substitute for lost settings, for a segment whose versions have event times. */
  public PointerSettings withEventTime() {
    var dated =
        new RevisedPolicy(
            policy().withChanges(null, null, true, null, null), revisedPolicy.revision());
    return new PointerSettings(segment, revision, epoch, dated, gaps, aborts, extensions);
  }

  PointerSettings createSuccessor(RevisedPolicy newPolicy, AbortFilter newAborts) {
    checkWritable();
    return new PointerSettings(
        segment, revision + 1, epoch, newPolicy, gaps, newAborts, extensions);
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.SETTINGS);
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
    policy().write(encoder);
    gaps.write(encoder);
    encoder.writeVarint(revisedPolicy.revision());
    aborts.write(encoder);
    Map<String, Long> namedSettings = new TreeMap<>(extensions);
    namedSettings.putAll(policy().getNamedSettings());
    encoder.writeVarint(namedSettings.size());
    namedSettings.forEach((name, value) -> {
      encoder.writeString(name);
      encoder.writeVarint(value);
    });
  }

  static PointerSettings read(RecordDecoder decoder, String segment) {
    RecordDecoder.checkField("segment", decoder.readString(), segment);
    long revision = decoder.readVarint();
    long epoch = decoder.readVarint();
    SegmentPolicy policy = SegmentPolicy.read(decoder);
    VersionGaps gaps =
        decoder.getFormatVersion() >= Format.VERSION_WITH_GAPS
            ? VersionGaps.read(decoder)
            : VersionGaps.NONE;
    if (decoder.getFormatVersion() < Format.VERSION_WITH_POLICY_REVISION) {
      return createInitial(segment, policy, AbortFilter.EMPTY).withPosition(revision, epoch, gaps);
    }
    long policyRevision = decoder.readVarint();
    AbortFilter aborts = AbortFilter.read(decoder);
    Map<String, Long> extensions = new TreeMap<>();
    for (int remaining = decoder.readCount(); remaining > 0; remaining--) {
      extensions.put(decoder.readString(), decoder.readVarint());
    }
    var revisedPolicy = new RevisedPolicy(policy.takeNamedSettings(extensions), policyRevision);
    return new PointerSettings(segment, revision, epoch, revisedPolicy, gaps, aborts, extensions);
  }
}
