package io.roost.cache.disk;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the verified bytes of a request to a shared buffer, or fails.
 *
 * <p>Invariant: nothing touches the destination once the result is complete, because each copy
 * shares a lock with the end of the read.
 */
final class RangeRead extends ReadPool.Read {
  final CompletableFuture<Void> result = new CompletableFuture<>();
  private final RangeRequest request;
  private final MemorySegment destination;
  private boolean hasEnded;

  RangeRead(RangeRequest request, MemorySegment destination) {
    this.request = request;
    this.destination = destination;
  }

  static boolean isHeldBy(DiskObject object, RangeRequest request) {
    var descriptor = request.version().object();
    return switch (request) {
      case PageRequest pages ->
          object.holdsKeys(pages.pages().getFirst().firstKey(), pages.pages().getLast().lastKey());
      case DirectoryRequest directory ->
          object.holdsDirectory(descriptor)
              && (!directory.includesPages()
                  || object.holdsKeys(descriptor.firstKey(), descriptor.lastKey()));
    };
  }

  void readBytes(RangeReader reader) {
    reader.clearWindow();
    try {
      switch (request) {
        case PageRequest pages -> copyPages(reader, pages.pages());
        case DirectoryRequest directoryRequest -> {
          PageDirectory directory = reader.readDirectory(request.version());
          int pageCount = directoryRequest.includesPages() ? directory.getPageCount() : 0;
          copyPages(reader, PageEntry.listEntries(directory, 0, pageCount));
          writeDestination(() -> directory.writeMetadata(request.getOffset(), destination));
        }
      }
      writeDestination(() -> hasEnded = true);
      result.complete(null);
    } catch (IOException | RuntimeException _) {
      cancelRead();
    }
  }

  @Override
  void cancelRead() {
    synchronized (this) {
      hasEnded = true;
    }
    result.completeExceptionally(
        new RoostException(
            ErrorCode.READER_UNAVAILABLE,
            "the disk did not supply the bytes at offset " + request.getOffset()));
  }

  private void copyPages(RangeReader reader, List<PageEntry> pages) throws IOException {
    for (PageEntry page : pages) {
      MemorySegment bytes = reader.readPage(request.version(), page, pages.getLast().lastKey());
      writeDestination(
          () -> destination.asSlice((long) page.offset() - request.getOffset()).copyFrom(bytes));
    }
  }

  private synchronized void writeDestination(Runnable write) throws IOException {
    if (hasEnded) {
      throw new IOException("the read has timed out");
    }
    write.run();
  }
}
