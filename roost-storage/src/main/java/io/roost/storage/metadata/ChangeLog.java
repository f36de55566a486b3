package io.roost.storage.metadata;

import java.util.ArrayList;
import java.util.List;

/**
 * The most recent announcements. The first has the sequence number {@code baseSequence + 1}.
 *
 * @param baseDigest a hash chain over all earlier changes. It lets a follower detect a head that
 *     was restored from an old copy and then reused sequence numbers.
 */
public record ChangeLog(long baseSequence, long baseDigest, List<Change> changes) {
  static final ChangeLog EMPTY = new ChangeLog(0, 0, List.of());

  /**
   * One announcement.
   *
   * @param epochSecond the announcer's wall clock, which only guides trimming and compaction
   */
  public record Change(CatalogEntry entry, long epochSecond) {}

  public ChangeLog {
    changes = List.copyOf(changes);
  }

  /** Returns the sequence number of the latest change. */
  public long getSequence() {
    return baseSequence + changes.size();
  }

  /** Returns whether the log holds every change after {@code sequence}. */
  public boolean covers(long sequence) {
    return baseSequence <= sequence && sequence <= getSequence();
  }

  /** Returns whether the log passes through the position with this sequence number and digest. */
  boolean containsPosition(long sequence, long digest) {
    return covers(sequence) && computeDigest(sequence) == digest;
  }

  /** Returns the changes after {@code sequence}, which the log must {@linkplain #covers cover}. */
  public List<Change> getChangesAfter(long sequence) {
    return changes.subList((int) (sequence - baseSequence), changes.size());
  }

  public ChangeLog withAppended(List<Change> appended) {
    List<Change> next = new ArrayList<>(changes);
    next.addAll(appended);
    return new ChangeLog(baseSequence, baseDigest, next);
  }

  /** Returns the log without the changes up to {@code sequence}. */
  public ChangeLog withBaseSequence(long sequence) {
    return new ChangeLog(sequence, computeDigest(sequence), getChangesAfter(sequence));
  }

  long computeDigest(long sequence) {
    long digest = baseDigest;
    for (Change change : changes.subList(0, (int) (sequence - baseSequence))) {
      digest = Long.rotateLeft(digest, 31) * 0x9E3779B97F4A7C15L + change.entry.pointerEtagHash();
    }
    return digest;
  }

  void write(RecordEncoder encoder) {
    encoder.writeVarint(baseSequence);
    encoder.writeLong(baseDigest);
    encoder.writeVarint(changes.size());
    for (Change change : changes) {
      change.entry.write(encoder);
      encoder.writeVarint(change.epochSecond);
    }
  }

  static ChangeLog read(RecordDecoder decoder) {
    long baseSequence = decoder.readVarint();
    long baseDigest = decoder.readLong();
    List<Change> changes = new ArrayList<>();
    for (int remaining = decoder.readCount(); remaining > 0; remaining--) {
      changes.add(new Change(CatalogEntry.read(decoder), decoder.readVarint()));
    }
    return new ChangeLog(baseSequence, baseDigest, changes);
  }
}
