# An existing disk cache directory stayed world-readable

**Found by** an independent model tester. After `mkdir -p DIR/roost-extents`, the directory kept mode 0755 and its files
had 0644.

**Cause.** `ExtentFiles` set the mode only when it created the directory.

**Fix.** It sets and verifies mode 0700 whenever it locks the directory. That fails for another user's directory, except
for root, which compares the owner. The reader then runs without the disk cache, and logs and counts the failure.

**Tests.** `restrictsAnExistingDirectoryToItsOwner` and `writesNothingToADirectoryOfAnotherUser` in `DiskFaultTest`.

**Cost.** A volume that is mounted at `roost-extents` itself must belong to the reader's user.
