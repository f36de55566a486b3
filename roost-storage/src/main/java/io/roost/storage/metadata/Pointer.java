package io.roost.storage.metadata;

import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The source of truth for one segment. It changes only by compare-and-swap and is never deleted.
 *
 * @param revision rises with every write, so that no content and no ETag ever repeats
 * @param epoch rises with every fence; only an object uploaded under this epoch can be published
 * @param gaps the numbers that are no versions, which may include those after the current one
 * @param history the latest consecutive versions in ascending order; empty at version 0
 */
public record Pointer(
    String segment,
    long revision,
    long epoch,
    SegmentPolicy policy,
    VersionGaps gaps,
    List<VersionRecord> history) {
  public static final String PREFIX = "pointers/";

  /** The length of the short history, including the current version. */
  public static final int MAX_HISTORY_LENGTH = 8;

  public Pointer {
    history = List.copyOf(history);
    for (int index = 1; index < history.size(); index++) {
      RecordDecoder.checkField(
          "history version",
          history.get(index).version(),
          gaps.getSuccessor(history.get(index - 1).version()));
    }
  }

  /** Returns the state of a segment that has no stored pointer. */
  public static Pointer createInitial(String segment) {
    return new Pointer(segment, 0, 0, SegmentPolicy.DEFAULT, VersionGaps.NONE, List.of());
  }

  /** Returns the substitute for a pointer that was lost together with the copy of its settings. */
  public static Pointer createLost(String segment) {
    return new Pointer(segment, 0, 0, SegmentPolicy.STRICTEST, VersionGaps.NONE, List.of());
  }

  public static String getKey(String segment) {
    return PREFIX + segment;
  }

  /** Returns the current version, or 0 if none was ever published. */
  public long getVersion() {
    return history.isEmpty() ? 0 : history.getLast().version();
  }

  public long getNextVersion() {
    return gaps.getSuccessor(getVersion());
  }

  /** Returns the current version's object, or null if the segment is new or deleted. */
  public @Nullable SegmentVersion getData() {
    return history.isEmpty() ? null : history.getLast().data();
  }

  /** Returns the record of {@code version} if the short history holds it. */
  public Optional<VersionRecord> findRecord(long version) {
    return history.stream().filter(record -> record.version() == version).findAny();
  }

  /** Returns the records that the next version drops, which must be archived before it commits. */
  public List<VersionRecord> getRecordsToArchive() {
    return history.subList(0, Math.max(0, history.size() + 1 - MAX_HISTORY_LENGTH));
  }

  public Pointer withVersion(VersionRecord record) {
    List<VersionRecord> next =
        new ArrayList<>(history.subList(getRecordsToArchive().size(), history.size()));
    next.add(record);
    return new Pointer(segment, revision + 1, epoch, policy, gaps, next);
  }

  public Pointer withNextRevision() {
    return withPolicy(policy);
  }

  public Pointer withNextEpoch() {
    return new Pointer(segment, revision + 1, epoch + 1, policy, gaps, history);
  }

  /** Skips the numbers below {@code floor}. The new epoch fences the uploads for them. */
  public Pointer withVersionFloor(long floor) {
    return new Pointer(
        segment, revision + 1, epoch + 1, policy, gaps.withFloor(getVersion(), floor), history);
  }

  public Pointer withPolicy(SegmentPolicy newPolicy) {
    return new Pointer(segment, revision + 1, epoch, newPolicy, gaps, history);
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.POINTER, gaps.getFormatVersion());
    PointerSettings.of(this).write(encoder);
    encoder.writeVarint(history.size());
    history.forEach(record -> record.write(encoder));
    return encoder.finish();
  }

  /** Decodes the pointer of {@code segment}. Another segment's valid pointer is corrupt. */
  public static Pointer decode(String segment, byte[] bytes) {
    return RecordDecoder.decode(
        Format.POINTER, getKey(segment), bytes, decoder -> read(decoder, segment));
  }

  private static Pointer read(RecordDecoder decoder, String segment) {
    PointerSettings settings = PointerSettings.read(decoder, segment);
    List<VersionRecord> history = new ArrayList<>();
    for (int remaining = decoder.readCount(); remaining > 0; remaining--) {
      history.add(VersionRecord.read(decoder, segment));
    }
    return new Pointer(
        segment,
        settings.revision(),
        settings.epoch(),
        settings.policy(),
        settings.gaps(),
        history);
  }
}
