package io.roost.cache.disk;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes what the memory cache or a peer has caused to be read, if the fill would read it too. So a
 * fleet reads an object from the store once, and the objects that checks miss come first. Confined
 * to the filler's thread, except for {@link #offerRange}.
 *
 * <p>A peer's request is untrusted. It must name the catalog's version and the directory's entries.
 */
final class WriteThrough {
  /** Bounds the fetch buffers that wait for a slow disk. */
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  /** A miss of fewer pages would cut one of the fill's reads in two, and save little. */
  private static final int MIN_PAGES_LENGTH = VersionFill.MAX_READ_LENGTH / 4;

  private record Offer(RangeRequest request, FetchedRange range) {}

  private final DiskFiller filler;
  private final Runnable wakeUp;
  private final Queue<Offer> offers = new ConcurrentLinkedQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);

  WriteThrough(DiskFiller filler, Runnable wakeUp) {
    this.filler = filler;
    this.wakeUp = wakeUp;
  }

  /** Returns the caller's view of {@code range}, which stays open until it has been written. */
  FetchedRange offerRange(RangeRequest request, FetchedRange range) {
    int chargedBytes = Math.max(DiskBlock.LENGTH, request.getLength());
    boolean isShortMiss =
        request instanceof PageRequest
            && request.priority() != Priority.SCAN
            && request.getLength() < MIN_PAGES_LENGTH;
    if (isShortMiss || !freeBytes.tryAcquire(chargedBytes)) {
      return range;
    }
    var referenceCount = new AtomicInteger(2);
    Runnable releaser =
        () -> {
          if (referenceCount.decrementAndGet() == 0) {
            range.close();
            freeBytes.release(chargedBytes);
          }
        };
    offers.add(new Offer(request, FetchedRange.of(range::getBytes, releaser)));
    wakeUp.run();
    return FetchedRange.of(range::getBytes, releaser);
  }

  /** Passes the ranges that wait to the {@link BlockWriter}, which the caller flushes. */
  void writeRanges() throws IOException {
    for (int count = offers.size(); count > 0; count--) {
      Offer offer = offers.remove();
      try (FetchedRange range = offer.range) {
        if (filler.canWriteThrough()) {
          writeRange(offer.request, range.getBytes());
        }
      } catch (CorruptDataException _) {
        // The fill reads it again, and its source then reports the corruption.
      }
    }
  }

  void close() {
    for (Offer offer; (offer = offers.poll()) != null; ) {
      offer.range.close();
    }
  }

  private void writeRange(RangeRequest request, MemorySegment bytes) throws IOException {
    VersionShare share = filler.plan.findLatestShare(request.version().segment());
    if (share == null || !share.version.equals(request.version())) {
      return;
    }
    DiskObject stored = filler.store.index.findObject(share.id);
    Role role = share.findIncompleteRole(stored);
    // A version with a base on disk is derived from that.
    if (role == Role.NONE
        || (stored != null && RangeRead.isHeldBy(stored, request))
        || (!share.isSmall() && !filler.plan.listBases(share).isEmpty())) {
      return;
    }
    if (request instanceof DirectoryRequest directory) {
      if (filler.findFill(share) == null
          && filler.tryReserveSpace(request.getLength(), share.getRank(role))) {
        filler.writer.writeObject(share, directory, bytes);
      }
    } else if (stored != null && stored.holdsDirectory(share.version.object())) {
      writePages(share, (PageRequest) request, bytes);
    }
  }

  private void writePages(VersionShare share, PageRequest request, MemorySegment bytes)
      throws IOException {
    PageDirectory directory;
    try {
      filler.reader.clearWindow();
      directory = filler.reader.readDirectory(share.version);
    } catch (IOException _) {
      return; // The reader has reported the damage.
    }
    int start = directory.findCeilingPage(request.pages().getFirst().firstKey());
    int end = Math.min(directory.getPageCount(), start + request.pages().size());
    if (!request.pages().equals(PageEntry.listEntries(directory, start, end))) {
      return;
    }
    // The empty chunks before the pages belong to the run, so that adjacent runs leave no gap.
    int firstKey = start == 0 ? 0 : directory.getLastKey(start - 1) + 1;
    int lastKey = directory.getLastKey(end - 1);
    Role role = share.getRole(firstKey, lastKey);
    if (role != Role.NONE && filler.tryReserveSpace(request.getLength(), share.getRank(role))) {
      filler.writer.writePages(share, firstKey, lastKey, request.pages(), bytes);
      VersionFill fill = filler.findFill(share);
      if (fill != null) {
        fill.skipKeys(firstKey, lastKey);
      }
    }
  }
}
