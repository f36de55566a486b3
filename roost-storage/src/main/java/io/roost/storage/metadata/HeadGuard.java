package io.roost.storage.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A position that the catalog head has reached. It exposes a head with old content: a restored
 * copy, or a stalled write after a deletion on a store where {@code If-Match} creates a missing
 * key.
 *
 * <p>Invariant: the guard covers every acknowledged announcement. It is never deleted, and moves
 * only by compare-and-swap to a head that it {@linkplain #accepts accepts}. So a head holds
 * everything that was acknowledged before the read of a guard that accepts it. Of the snapshots of
 * earlier epochs it accepts only its own, so the collector may delete the others.
 *
 * @param generation the head's, which is 0 only while an unguarded head is being upgraded
 * @param snapshotNonce identifies the head's snapshot, or is 0 if the head is rebuilding
 */
public record HeadGuard(
    long generation, long incarnation, long sequence, long digest, long epoch, long snapshotNonce) {
  /** Outside {@code catalog/}, which an operator may delete. */
  public static final String KEY = "guard/catalog-head";

  /** Stands for a guard that fails verification. It accepts only a new incarnation. */
  static final HeadGuard CORRUPT = new HeadGuard(0, 0, 0, 0, 0, 0);

  public static HeadGuard of(CatalogHead head) {
    long sequence = head.log().getSequence();
    SnapshotReference snapshot = head.snapshot();
    return new HeadGuard(
        head.generation(),
        head.incarnation(),
        sequence,
        head.log().computeDigest(sequence),
        head.epoch(),
        snapshot == null ? 0 : snapshot.nonce());
  }

  /** Returns whether {@code head} continues this position or starts a later incarnation. */
  public boolean accepts(CatalogHead head) {
    if (head.incarnation() != incarnation) {
      return head.generation() > generation && head.isRebuilding();
    }
    SnapshotReference snapshot = head.snapshot();
    return head.generation() >= generation
        && head.log().containsPosition(sequence, digest)
        && head.epoch() >= epoch
        && (snapshot == null || snapshot.epoch() >= epoch || snapshot.nonce() == snapshotNonce);
  }

  /**
   * Throws {@code corrupt_data} unless {@code guard} accepts {@code head}. Without a guard, the
   * head must be unguarded or rebuilding.
   */
  public static void checkHead(@Nullable HeadGuard guard, CatalogHead head) {
    if (guard != null && !guard.accepts(head)) {
      throw RecordDecoder.createCorruptionError(
          CatalogHead.KEY, "it does not continue " + guard + " in " + KEY);
    }
    if (guard == null && head.isGuarded() && !head.isRebuilding()) {
      throw RecordDecoder.createCorruptionError(CatalogHead.KEY, KEY + " is missing");
    }
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.GUARD);
    encoder.writeVarint(generation);
    encoder.writeLong(incarnation);
    encoder.writeVarint(sequence);
    encoder.writeLong(digest);
    encoder.writeVarint(epoch);
    encoder.writeLong(snapshotNonce);
    return encoder.finish();
  }

  public static HeadGuard decode(byte[] bytes) {
    return RecordDecoder.decode(
        Format.GUARD,
        KEY,
        bytes,
        decoder ->
            new HeadGuard(
                decoder.readVarint(),
                decoder.readLong(),
                decoder.readVarint(),
                decoder.readLong(),
                decoder.readVarint(),
                decoder.readLong()));
  }
}
