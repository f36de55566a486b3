package io.roost.reader.fill;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.FillServer;
import io.roost.protocol.Arguments;
import io.roost.protocol.SegmentNames;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;

/** The payload of a FILL frame. See docs/protocol.md. */
record FillRequest(RangeRequest range, boolean mayLoad) {
  private static final int LOAD_FLAG = 1;
  private static final int URGENT_FLAG = 2;
  private static final int WHOLE_OBJECT_FLAG = 4;
  private static final int ENTRY_LENGTH = 10;

  /** The other flags hold the binary logarithm of the range's expected hits, or 0 if unknown. */
  private static final int HITS_SHIFT = 3;

  private static final int HITS_BIAS = 16;

  /** Above the largest directory, and the largest object that is read together with one. */
  private static final int MAX_DIRECTORY_READ_LENGTH = 257 << 10;

  void writeTo(ByteBuf output) {
    SegmentVersion version = range.version();
    ObjectDescriptor object = version.object();
    int hitsField = Math.clamp(Math.getExponent(range.expectedHits()) + HITS_BIAS, 1, 31);
    output.writeByte(
        (hitsField << HITS_SHIFT)
            | (mayLoad ? LOAD_FLAG : 0)
            | (range.priority().compareTo(Priority.BATCH) <= 0 ? URGENT_FLAG : 0)
            | (range.getOffset() == 0 ? WHOLE_OBJECT_FLAG : 0));
    output.writeShortLE(version.segment().length()).writeCharSequence(version.segment(), UTF_8);
    output.writeLongLE(version.version()).writeLongLE(version.epoch()).writeLongLE(version.nonce());
    output.writeIntLE(object.length()).writeIntLE(object.directoryOffset());
    output.writeIntLE(object.directoryLength()).writeIntLE(object.directoryChecksum());
    output.writeLongLE(object.cardinality());
    output.writeShortLE(object.firstKey()).writeShortLE(object.lastKey());
    if (range instanceof PageRequest request) {
      output.writeIntLE(request.getOffset());
      for (PageEntry page : request.pages()) {
        output.writeShortLE(page.firstKey()).writeShortLE(page.lastKey());
        output.writeShortLE(page.length()).writeIntLE(page.checksum());
      }
    }
  }

  /** Decodes {@code input}, or throws {@code invalid_argument}. */
  static FillRequest readFrom(ByteBuf input) {
    try {
      int flags = input.readUnsignedByte();
      int hitsField = flags >>> HITS_SHIFT;
      // Only the fill of a disk loads what has no expected hits.
      boolean isDiskFill = hitsField == 1 && (flags & LOAD_FLAG) != 0;
      Priority priority =
          (flags & URGENT_FLAG) != 0
              ? Priority.CHECK
              : isDiskFill ? Priority.SCAN : Priority.PREFETCH;
      double expectedHits =
          hitsField == 0 || isDiskFill
              ? priority.getDefaultHits()
              : Math.scalb(1.0, hitsField - HITS_BIAS);
      SegmentVersion version = readVersion(input);
      boolean hasPages = input.isReadable();
      RangeRequest range =
          hasPages
              ? new PageRequest(version, readEntries(input), priority, expectedHits)
              : new DirectoryRequest(
                  version, (flags & WHOLE_OBJECT_FLAG) != 0, priority, expectedHits);
      Arguments.checkRange(
          "length",
          range.getLength(),
          1,
          hasPages ? RangeFetcher.MAX_LENGTH : MAX_DIRECTORY_READ_LENGTH);
      Arguments.checkRange(
          "offset", range.getOffset(), 0, (long) version.object().length() - range.getLength());
      return new FillRequest(range, (flags & LOAD_FLAG) != 0);
    } catch (IndexOutOfBoundsException _) {
      throw Arguments.createError(
          "FILL payload of " + input.writerIndex() + " bytes ends inside a field");
    }
  }

  private static SegmentVersion readVersion(ByteBuf input) {
    return new SegmentVersion(
        SegmentNames.checkName(
            input.readCharSequence(input.readUnsignedShortLE(), UTF_8).toString()),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        new ObjectDescriptor(
            input.readIntLE(),
            input.readIntLE(),
            input.readIntLE(),
            input.readIntLE(),
            input.readLongLE(),
            input.readUnsignedShortLE(),
            input.readUnsignedShortLE()));
  }

  private static List<PageEntry> readEntries(ByteBuf input) {
    int offset = input.readIntLE();
    Arguments.checkRange(
        "the number of pages", input.readableBytes() / ENTRY_LENGTH, 1, FillServer.MAX_PAGE_COUNT);
    List<PageEntry> pages = new ArrayList<>();
    while (input.isReadable()) {
      var page =
          new PageEntry(
              input.readUnsignedShortLE(),
              input.readUnsignedShortLE(),
              offset,
              input.readUnsignedShortLE(),
              input.readIntLE());
      offset += (int) Arguments.checkRange("page length", page.length(), 1, Page.MAX_LENGTH);
      pages.add(page);
    }
    return pages;
  }
}
