package io.roost.query.scan.plan;

import io.roost.bitmap.PageDirectory;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;

/** A segment version and the chunk keys at which one pass reads it. Each key lies in a page. */
public record ScanOperand(SegmentVersion version, PageDirectory directory, BitSet neededKeys) {
  /** Returns the indexes of the pages that hold the needed keys from {@code startKey} on. */
  public BitSet findNeededPages(int startKey) {
    var pages = new BitSet();
    int key = neededKeys.nextSetBit(startKey);
    for (int page = directory.findCeilingPage(key); key >= 0; page++) {
      if (directory.getLastKey(page) >= key) {
        pages.set(page);
        key = neededKeys.nextSetBit(directory.getLastKey(page) + 1);
      }
    }
    return pages;
  }

  public long sumPageLengths(BitSet pages) {
    return pages.stream().mapToLong(directory::getLength).sum();
  }

  public long countNeededBytes() {
    return sumPageLengths(findNeededPages(0));
  }
}
