package io.roost.query.scan;

/** Checks the same properties when a scan may hold only one directory entry per operand. */
class SlicedDirectoryPropertyTest extends ScanPropertyTest {
  @Override
  long getDirectoryBytes() {
    return 1;
  }
}
