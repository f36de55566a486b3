package io.roost.cache.disk;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Puts this reader's chunks of one version in one role on disk. Confined to the filler's thread.
 *
 * <p>A small object takes one read. For a larger one it reads the directory, and the change sets if
 * an earlier version is on disk. Unchanged pages then keep that version's blocks, changed ones are
 * derived from them, and only the rest is read.
 */
final class VersionFill {
  static final int MAX_READ_LENGTH = 1 << 20;
  static final int MAX_DERIVED_LENGTH = 4 * Page.MAX_LENGTH;

  final VersionShare share;
  final FillQueue queue;
  final int rank;

  /** The reads in flight. */
  int pendingCount;

  /** Whether a newer version or a stronger role of the segment waits for this to end. */
  boolean isSuperseded;

  boolean hasFailed;

  /** Whether it has failed only because the store or a peer was busy. */
  boolean wasRefused;

  private final DiskFiller filler;
  private final Role role;
  private final Priority priority;
  private final BitSet missingKeys = new BitSet(0);
  private final BitSet derivableKeys = new BitSet(0);
  private @Nullable PageDirectory directory;
  private @Nullable VersionChange change;
  private @Nullable ChangeChain chain;
  private boolean isOpened;

  VersionFill(DiskFiller filler, VersionShare share, Role role, boolean isNewVersion) {
    this.filler = filler;
    this.share = share;
    this.role = role;
    queue = filler.plan.getQueue(share);
    rank = share.getRank(role);
    priority = isNewVersion && role == Role.REPLICA ? Priority.PREFETCH : Priority.SCAN;
  }

  /** A superseded version's derivation continues, because the next version builds on it. */
  boolean hasNextStep() {
    return !hasFailed
        && (isOpened
            ? !derivableKeys.isEmpty() || (!missingKeys.isEmpty() && !isSuperseded)
            : directory != null && pendingCount == 0);
  }

  void startFirstReads() {
    var object = share.version.object();
    DiskObject stored = filler.store.index.findObject(share.id);
    boolean isSmall = share.isSmall();
    boolean hasBase = stored == null && !isSmall && !filler.plan.listBases(share).isEmpty();
    boolean isWhole =
        isSmall
            || (stored == null
                && !hasBase
                // A peer sends no reply that long.
                && share.isLoader()
                && object.length() <= MAX_READ_LENGTH
                && share.listKeys(role).cardinality() > object.lastKey() - object.firstKey());

    var request = new DirectoryRequest(share.version, isWhole, priority);
    boolean isOnDisk = stored != null && RangeRead.isHeldBy(stored, request);
    // A directory is useless without space for some pages.
    int spaceBytes = Math.max(request.getLength(), Math.min(object.length(), MAX_READ_LENGTH / 4));
    filler.startRead(
        this,
        request,
        isOnDisk ? 0 : spaceBytes,
        bytes -> acceptDirectory(request, bytes, isOnDisk));
    if (hasBase && !hasFailed) {
      chain = filler.startChangeRead(this, found -> change = found.orElse(null));
    }
  }

  void runNextStep() throws IOException {
    PageDirectory pages = requireNonNull(directory);
    if (!isOpened) {
      isOpened = true;
      planKeys(pages);
    } else if (!derivableKeys.isEmpty()) {
      deriveRange(KeyRange.takeRange(derivableKeys, pages, MAX_DERIVED_LENGTH));
    } else if (!missingKeys.isEmpty()) {
      // skipKeys may have removed the last keys while this fill waited.
      readRange(KeyRange.takeRange(missingKeys, pages, MAX_READ_LENGTH));
    }
    if (derivableKeys.isEmpty()) {
      filler.plan.retireBases(share);
      releaseChange();
    }
  }

  /** Call it only while no change set is being read. */
  void releaseChange() {
    if (chain != null) {
      chain.releaseIds();
      chain = null;
      change = null;
    }
  }

  /** Reports that the chunks {@code firstKey..lastKey} were written through. */
  void skipKeys(int firstKey, int lastKey) {
    missingKeys.clear(firstKey, lastKey + 1);
  }

  private void acceptDirectory(DirectoryRequest request, MemorySegment bytes, boolean isOnDisk)
      throws IOException {
    if (!isOnDisk) {
      filler.writer.writeObject(share, request, bytes);
    }
    directory = request.includesPages() ? null : request.parseDirectory(bytes);
  }

  private void planKeys(PageDirectory pages) {
    DiskIndex index = filler.store.index;
    if (change != null) {
      try {
        filler.reader.clearWindow();
        BitSet changedKeys =
            change.findChangedKeys(filler.reader.readDirectory(change.base()), pages);
        index.addRuns(share.id, change.listUnchangedRuns(index, changedKeys));
        derivableKeys.or(share.listKeys(Role.STANDBY));
        derivableKeys.and(KeyRange.listHeldKeys(index.findObject(ObjectId.of(change.base()))));
        derivableKeys.and(changedKeys);
      } catch (IOException | CorruptDataException _) {
        // The base was evicted or is damaged, so the pages are read.
      }
    }
    missingKeys.or(share.listKeys(role));
    missingKeys.andNot(KeyRange.listHeldKeys(index.findObject(share.id)));
  }

  private void deriveRange(KeyRange range) throws IOException {
    MemorySegment bytes = filler.derivedPages;
    try {
      filler.reader.clearWindow();
      for (PageEntry page : range.pages()) {
        long offset = (long) page.offset() - range.pages().getFirst().offset();
        requireNonNull(change)
            .derivePage(page, filler.reader, filler.deriver, bytes.asSlice(offset));
      }
    } catch (IOException | RuntimeException _) {
      // Its keys stay in missingKeys.
      return;
    }
    missingKeys.clear(range.firstKey(), range.lastKey() + 1);
    if (filler.reserveSpace(this, range.getLength())) {
      writeRange(range, bytes);
    }
  }

  private void readRange(KeyRange range) throws IOException {
    if (range.pages().isEmpty()) {
      writeRange(range, MemorySegment.NULL);
    } else {
      var request = new PageRequest(share.version, range.pages(), priority);
      filler.startRead(this, request, request.getLength(), bytes -> writeRange(range, bytes));
    }
  }

  private void writeRange(KeyRange range, MemorySegment bytes) throws IOException {
    filler.writer.writePages(share, range.firstKey(), range.lastKey(), range.pages(), bytes);
  }
}
