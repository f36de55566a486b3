package io.roost.storage.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The one object that readers poll. It changes only by compare-and-swap.
 *
 * <p>Invariant: unless the head is rebuilding, its snapshot and log, merged by highest version,
 * show every acknowledged version or a newer one. Every write has a new incarnation, a new
 * snapshot, or a higher generation, epoch or sequence number, so no content ever repeats.
 *
 * @param snapshot null until the incarnation's rebuild has finished
 * @param generation orders the incarnations for the {@link HeadGuard}; 0 in an unguarded head,
 *     which only release f3adcc0 writes
 */
public record CatalogHead(
    long incarnation,
    long generation,
    long epoch,
    @Nullable SnapshotReference snapshot,
    ChangeLog log) {
  public static final String KEY = "catalog/head";

  public CatalogHead {
    long snapshotSequence = snapshot == null ? 0 : snapshot.sequence();
    if (!log.covers(snapshotSequence)) {
      throw new IllegalArgumentException(
          "the log of sequence numbers %d to %d does not continue the snapshot at %d"
              .formatted(log.baseSequence(), log.getSequence(), snapshotSequence));
    }
  }

  /** Returns the first head of an incarnation. */
  public static CatalogHead createRebuilding(long incarnation, long generation) {
    return new CatalogHead(incarnation, generation, 0, null, ChangeLog.EMPTY);
  }

  /** Returns whether the catalog is incomplete, in which case readers must read pointers. */
  public boolean isRebuilding() {
    return snapshot == null;
  }

  /** Returns whether this head requires a {@link HeadGuard}, which its writers must advance. */
  public boolean isGuarded() {
    return generation > 0;
  }

  public CatalogHead withLog(ChangeLog newLog) {
    return new CatalogHead(incarnation, generation, epoch, snapshot, newLog);
  }

  public CatalogHead withSnapshot(SnapshotReference newSnapshot) {
    return new CatalogHead(incarnation, generation, epoch, newSnapshot, log);
  }

  public CatalogHead withNextEpoch() {
    return new CatalogHead(incarnation, generation, epoch + 1, snapshot, log);
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.HEAD);
    encoder.writeLong(incarnation);
    encoder.writeVarint(epoch);
    encoder.writeBoolean(snapshot != null);
    if (snapshot != null) {
      encoder.writeVarint(snapshot.epoch());
      encoder.writeLong(snapshot.nonce());
      encoder.writeVarint(snapshot.sequence());
      encoder.writeVarint(snapshot.entryCount());
    }
    log.write(encoder);
    if (isGuarded()) {
      encoder.writeVarint(generation);
    }
    return encoder.finish();
  }

  public static CatalogHead decode(byte[] bytes) {
    return RecordDecoder.decode(Format.HEAD, KEY, bytes, CatalogHead::read);
  }

  private static CatalogHead read(RecordDecoder decoder) {
    long incarnation = decoder.readLong();
    long epoch = decoder.readVarint();
    SnapshotReference snapshot =
        decoder.readBoolean()
            ? new SnapshotReference(
                incarnation,
                decoder.readVarint(),
                decoder.readLong(),
                decoder.readVarint(),
                decoder.readVarint(Integer.MAX_VALUE))
            : null;
    ChangeLog log = ChangeLog.read(decoder);
    long generation = decoder.hasRemaining() ? decoder.readVarint() : 0;
    return new CatalogHead(incarnation, generation, epoch, snapshot, log);
  }
}
