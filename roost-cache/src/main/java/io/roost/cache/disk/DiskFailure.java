package io.roost.cache.disk;

/** The kinds of disk fault. None fails a query. */
public enum DiskFailure {
  /** The directory cannot be created, locked or listed, or it was deleted. */
  DIRECTORY,
  /** The file system has less space than the limit allows. */
  FULL,
  WRITE,
  READ,
  CORRUPT,
  TIMEOUT
}
