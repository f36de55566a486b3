package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.UpdateIds;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A version that an {@link UpdateBatch} has just committed. One later batch of the process may
 * build on it while it is being announced, without reading its ticket, pointer or object.
 *
 * <p>It replaces only reads. That batch uploads nothing until this version has its record, and
 * verifies the stored pointer before its compare-and-swap. An outdated instance therefore acts as a
 * pointer that was read before a stall. See journal/decisions/hot-list-pipeline.md.
 */
public final class CommittedBase {
  /** A derivation holds two versions in memory, so a longer object is downloaded instead. */
  private static final int MAX_DERIVED_LENGTH = 256 << 20;

  /** A new buffer lets the object grow by this fraction of its length. */
  private static final int GROWTH_DIVISOR = 32;

  final VerifiedPointer pointer;

  /** Completes with false if the version got no record, so that {@code pointer} may be damaged. */
  final CompletableFuture<Boolean> isRecorded;

  /** The ETag of the ticket for this version, or null if it was published without one. */
  final @Nullable String ticketEtag;

  /** The updates of this process that the pointer's short history holds, by their objects. */
  final Map<SegmentVersion, IdUpdate> updates = new HashMap<>();

  private final SegmentVersion data;
  private @Nullable UpdatedSet ids;

  /**
   * The memory of the stream's last two derived objects, oldest first. Nothing reads the oldest any
   * more, and the page faults of new memory take four times as long as a derivation.
   */
  private final Deque<MemorySegment> buffers;

  CommittedBase(
      VerifiedPointer pointer,
      CompletableFuture<Boolean> isRecorded,
      @Nullable String ticketEtag,
      UpdatedSet ids,
      @Nullable CommittedBase previous) {
    this.pointer = pointer;
    this.isRecorded = isRecorded;
    this.ticketEtag = ticketEtag;
    this.data = requireNonNull(pointer.getPointer().getData());
    this.ids = data.object().length() <= MAX_DERIVED_LENGTH ? ids : null;
    this.buffers = previous == null ? new ArrayDeque<>() : previous.buffers;
    if (previous != null) {
      updates.putAll(previous.updates);
      updates.keySet().removeIf(old -> pointer.getPointer().findRecord(old.version()).isEmpty());
    }
    if (ids.getUpdate().getIdCount() <= UpdateIds.MAX_ID_COUNT) {
      updates.put(data, ids.getUpdate());
    }
  }

  public int getObjectLength() {
    return data.object().length();
  }

  /** Returns the most memory that the objects of a batch that builds on this version take. */
  public long getMemoryBytes() {
    long length = getObjectLength();
    return length <= MAX_DERIVED_LENGTH ? 2 * (length + length / GROWTH_DIVISOR) : length;
  }

  /**
   * Returns the object of {@code version}, or null if it must be downloaded. The first call
   * releases the previous version's object.
   */
  synchronized @Nullable SegmentObject deriveObject(SegmentVersion version) {
    UpdatedSet source = ids;
    ids = null;
    if (source == null || !version.equals(data)) {
      buffers.clear();
      return null;
    }
    int length = data.object().length();
    MemorySegment buffer = buffers.size() == 2 ? buffers.removeFirst() : MemorySegment.NULL;
    if (buffer.byteSize() < length) {
      buffer = ObjectLoader.allocateBytes(length + length / GROWTH_DIVISOR);
    }
    buffers.addLast(buffer);
    return SegmentObject.encode(source, data.object(), buffer.asSlice(0, length));
  }
}
