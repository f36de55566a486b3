package io.roost.cache.disk;

import io.roost.cache.disk.Candidates.Candidate;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The waiting work and the reads in flight for small or for large objects. The first are limited by
 * the store's latency and request rate and the second by bandwidth, so both load at once. Confined
 * to the filler's thread.
 */
final class FillQueue {
  /** Bounds the heap of the names. The next sweep finds those that did not fit. */
  static final int MAX_CANDIDATE_BYTES = 1 << 20;

  /** The started fills that have a next step. */
  final NavigableSet<VersionFill> readyFills =
      new TreeSet<>(
          Comparator.<VersionFill>comparingInt(fill -> fill.rank)
              .thenComparing(fill -> fill.share.version.segment()));

  private final Candidates candidates = new Candidates();
  private final int maxReadCount;
  private final int maxReadBytes;
  private int readCount;
  private int readBytes;

  /** The highest rank of the candidates that were dropped since the last sweep began, or 0. */
  private int droppedRank;

  FillQueue(int maxReadCount, int maxReadBytes) {
    this.maxReadCount = maxReadCount;
    this.maxReadBytes = maxReadBytes;
  }

  int getCandidateCount() {
    return candidates.getCount();
  }

  /** Returns the highest rank of a ready fill or a candidate, or 0 if there is none. */
  int getBestRank() {
    return Math.max(readyFills.isEmpty() ? 0 : readyFills.last().rank, candidates.getHighestRank());
  }

  /** Removes and returns the best candidate, unless a ready fill ranks as high. One must exist. */
  @Nullable Candidate pollCandidate() {
    return !readyFills.isEmpty() && readyFills.last().rank == getBestRank()
        ? null
        : candidates.removeLast(candidates.getHighestRank());
  }

  void addCandidate(Candidate candidate) {
    candidates.addCandidate(candidate);
    while (candidates.getByteCount() > MAX_CANDIDATE_BYTES) {
      dropRank(candidates.removeLast(candidates.getLowestRank()).rank());
    }
  }

  /** Notes that data of {@code rank} is missing, and that only a sweep will queue it again. */
  void dropRank(int rank) {
    droppedRank = Math.max(droppedRank, rank);
  }

  /** Forgets what ranks below data that did not fit. */
  void rejectRank(int rank) {
    candidates.removeRanksBelow(rank);
    droppedRank = droppedRank <= rank ? 0 : droppedRank;
  }

  /** Returns whether a sweep would find something better than what is queued. */
  boolean needsSweep() {
    return droppedRank > getBestRank();
  }

  /** Returns whether reads of at least {@code minRank} have yet to start. */
  boolean hasRank(int minRank) {
    return Math.max(getBestRank(), droppedRank) >= minRank;
  }

  void startSweep() {
    droppedRank = 0;
    candidates.markOutdated();
  }

  /**
   * Removes the earlier candidates, since the sweep has added those again that still lack bytes.
   */
  void finishSweep() {
    candidates.removeOutdated();
  }

  boolean canStartRead() {
    return readCount < maxReadCount && readBytes < maxReadBytes;
  }

  /** Adds 1 or -1 reads of {@code length} bytes to those in flight. */
  void addReads(int difference, int length) {
    readCount += difference;
    readBytes += difference * length;
  }
}
