package io.roost.writer.input;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.FetchPlan;
import dev.hardwood.internal.reader.PageInfo;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the compressed data pages of one column chunk after another, which it takes from a queue
 * that it shares with other instances. Thread-safe.
 */
final class ParquetPages {
  /** The id column of one row group. The plan is created lazily, because it retains its reads. */
  record Chunk(long firstRowNumber, long rowCount, Supplier<FetchPlan> plan) {}

  record EncodedPage(long firstRowNumber, PageInfo info) {}

  private final Queue<Chunk> chunks;
  private Iterator<PageInfo> pages = Collections.emptyIterator();
  private long nextRowNumber;
  private long endRowNumber;
  private boolean isAtEnd;

  ParquetPages(Queue<Chunk> chunks) {
    this.chunks = chunks;
  }

  /** Returns null once the queue is empty, or after a failure. */
  synchronized @Nullable EncodedPage readPage() throws IOException {
    if (isAtEnd) {
      return null;
    }
    isAtEnd = true; // Remains set if the read fails.
    while (!pages.hasNext()) {
      if (nextRowNumber != endRowNumber) {
        throw new IOException(
            "a row group's values end at row %d, but the footer gives row %d"
                .formatted(nextRowNumber - 1, endRowNumber - 1));
      }
      Chunk chunk = chunks.poll();
      if (chunk == null) {
        return null;
      }
      pages = chunk.plan().get().pages();
      nextRowNumber = chunk.firstRowNumber();
      endRowNumber = nextRowNumber + chunk.rowCount();
    }
    var page = new EncodedPage(nextRowNumber, pages.next());
    PageHeader header = PageHeaderReader.read(new ThriftCompactReader(page.info().pageData(), 0));
    nextRowNumber +=
        header.type() == PageHeader.PageType.DATA_PAGE
            ? header.dataPageHeader().numValues()
            : header.dataPageHeaderV2().numValues();
    isAtEnd = false;
    return page;
  }
}
