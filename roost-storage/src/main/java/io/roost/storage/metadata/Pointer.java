package io.roost.storage.metadata;

import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The source of truth for one segment. It changes only by compare-and-swap and is never deleted.
 *
 * @param history the latest consecutive versions in ascending order; empty at version 0
 */
public record Pointer(PointerSettings settings, List<VersionRecord> history) {
  public static final String PREFIX = "pointers/";

  /** The length of the short history, including the current version. */
  public static final int MAX_HISTORY_LENGTH = 8;

  public Pointer {
    history = List.copyOf(history);
    for (int index = 1; index < history.size(); index++) {
      RecordDecoder.checkField(
          "history version",
          history.get(index).version(),
          settings.gaps().getSuccessor(history.get(index - 1).version()));
    }
  }

  /** Returns the state of a segment that has no stored pointer. */
  public static Pointer createInitial(String segment) {
    return new Pointer(
        PointerSettings.createInitial(segment, SegmentPolicy.DEFAULT, AbortFilter.EMPTY),
        List.of());
  }

  /** Returns the substitute for a pointer that was lost together with the copy of its settings. */
  public static Pointer createLost(String segment) {
    return new Pointer(
        PointerSettings.createInitial(segment, SegmentPolicy.STRICTEST, AbortFilter.FULL),
        List.of());
  }

  public static String getKey(String segment) {
    return PREFIX + segment;
  }

  public String segment() {
    return settings.segment();
  }

  public long revision() {
    return settings.revision();
  }

  public long epoch() {
    return settings.epoch();
  }

  public SegmentPolicy policy() {
    return settings.policy();
  }

  public VersionGaps gaps() {
    return settings.gaps();
  }

  /** Returns the current version, or 0 if none was ever published. */
  public long getVersion() {
    return history.isEmpty() ? 0 : history.getLast().version();
  }

  public long getNextVersion() {
    return gaps().getSuccessor(getVersion());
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
    return new Pointer(withNextRevision().settings, next);
  }

  public Pointer withNextRevision() {
    return new Pointer(settings.withPosition(revision() + 1, epoch(), gaps()), history);
  }

  public Pointer withNextEpoch() {
    return new Pointer(settings.withPosition(revision() + 1, epoch() + 1, gaps()), history);
  }

  /** Skips the numbers below {@code floor}. The new epoch fences the uploads for them. */
  public Pointer withVersionFloor(long floor) {
    VersionGaps gaps = gaps().withFloor(getVersion(), floor);
    return new Pointer(settings.withPosition(revision() + 1, epoch() + 1, gaps), history);
  }

  /** Raises the policy's revision, also if the values are equal. */
  public Pointer withPolicy(SegmentPolicy newPolicy) {
    RevisedPolicy next = settings.revisedPolicy().createSuccessor(newPolicy);
    return new Pointer(settings.createSuccessor(next, settings.aborts()), history);
  }

  /** Makes publishers look up the abort records of {@code loadIds}, which must be stored. */
  public Pointer withAborts(List<String> loadIds) {
    AbortFilter next = settings.aborts().withLoads(loadIds);
    return new Pointer(settings.createSuccessor(settings.revisedPolicy(), next), history);
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.POINTER);
    settings.write(encoder);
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
    return new Pointer(settings, history);
  }
}
