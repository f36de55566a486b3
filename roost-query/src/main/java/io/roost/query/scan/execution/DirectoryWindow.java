package io.roost.query.scan.execution;

import io.roost.bitmap.PageDirectory;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * The operands' page directories for the next keys of a scan.
 *
 * <p>The directories of 256 large segments exceed a small reader's heap. Such a scan keeps only the
 * slices for as many keys as fit, and reads the directories again for the following keys.
 *
 * @param keys a non-empty prefix of the requested keys
 */
record DirectoryWindow(List<PageDirectory> directories, BitSet keys) {
  /** Holds about {@code executor.maxDirectoryBytes} of reads in flight, and half that in slices. */
  static DirectoryWindow load(ScanExecutor executor, CpuLease cpu, ScanQuery query, BitSet keys)
      throws InterruptedException, ExecutionException {
    List<SegmentVersion> versions = query.versions();
    long maxBytes = executor.maxDirectoryBytes;
    boolean isSliced = query.sumDirectoryLengths() > maxBytes;
    int firstKey = keys.nextSetBit(0);
    int lastKey = keys.length() - 1;
    var directories = new ArrayList<PageDirectory>();
    Queue<Future<PageDirectory>> loads = new ArrayDeque<>();
    long loadingBytes = 0;
    for (SegmentVersion version : versions) {
      while (directories.size() + loads.size() < versions.size() && loadingBytes <= maxBytes) {
        SegmentVersion next = versions.get(directories.size() + loads.size());
        loads.add(executor.cache.getDirectory(next));
        loadingBytes += next.object().directoryLength();
      }
      PageDirectory directory = cpu.awaitResult(loads.remove());
      loadingBytes -= version.object().directoryLength();
      directories.add(isSliced ? directory.slice(firstKey, lastKey) : directory);
      if (isSliced) {
        lastKey = shrinkSlices(directories, firstKey, lastKey, maxBytes / 2);
      }
    }
    return new DirectoryWindow(directories, keys.get(0, lastKey + 1));
  }

  /** Drops the highest keys until the slices fit, as one key always does. Returns the last key. */
  private static int shrinkSlices(
      List<PageDirectory> slices, int firstKey, int lastKey, long maxBytes) {
    int pageCount = slices.stream().mapToInt(PageDirectory::getPageCount).sum();
    if (pageCount <= Math.max(slices.size(), maxBytes / PageDirectory.ENTRY_LENGTH)) {
      return lastKey;
    }
    int lowerKey = firstKey + (lastKey - firstKey) * 7 / 8;
    slices.replaceAll(slice -> slice.slice(firstKey, lowerKey));
    return shrinkSlices(slices, firstKey, lowerKey, maxBytes);
  }
}
