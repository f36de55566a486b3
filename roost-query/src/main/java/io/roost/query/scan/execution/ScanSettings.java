package io.roost.query.scan.execution;

import io.roost.protocol.Arguments;

/**
 * The resources that all scans of a reader share.
 *
 * @param threadCount the number of scans that may use a CPU at once
 * @param directoryBytes the size of page directories above which a scan holds only slices of them
 * @param smallSetBytes the heap for the decoded ids of small segments
 */
public record ScanSettings(int threadCount, long directoryBytes, long smallSetBytes) {
  public ScanSettings {
    Arguments.checkRange("threadCount", threadCount, 1, 1024);
    Arguments.checkRange("directoryBytes", directoryBytes, 1, Integer.MAX_VALUE);
    Arguments.checkRange("smallSetBytes", smallSetBytes, 0, Integer.MAX_VALUE);
  }

  /** Derives the sizes from the heap of all scans. */
  public ScanSettings(int threadCount, long heapBytes) {
    this(threadCount, heapBytes / 8, heapBytes / 8);
  }
}
