package io.roost.query.scan.execution;

import io.roost.protocol.Arguments;

/**
 * The resources that all scans of a reader share.
 *
 * @param threadCount the number of scans that may use a CPU at once
 * @param windowBytes the fetch buffers that scans may hold; at least 12 MiB for 256 operands
 * @param heapBytes heap memory for waiting requests, page directories, plans and result pages
 * @param directoryBytes the size of page directories above which a scan holds only slices of them
 */
public record ScanSettings(int threadCount, long windowBytes, long heapBytes, long directoryBytes) {
  public ScanSettings {
    Arguments.checkRange("threadCount", threadCount, 1, 1024);
    Arguments.checkRange("windowBytes", windowBytes, 1 << 20, Integer.MAX_VALUE);
    Arguments.checkRange("heapBytes", heapBytes, 4 << 20, Integer.MAX_VALUE);
    Arguments.checkRange("directoryBytes", directoryBytes, 1, heapBytes);
  }

  public ScanSettings(int threadCount, long windowBytes, long heapBytes) {
    this(threadCount, windowBytes, heapBytes, heapBytes / 8);
  }
}
