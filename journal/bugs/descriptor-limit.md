# Clients took every file descriptor

**Found by** an independent model tester. With `ulimit -n 4096` and 4,100 idle clients, a reader answered no new client
and could not reach the store.

**Cause.** The connection limit depended only on the heap in a reader, and was a constant in a writer.

**Fix.** `DescriptorLimit` lowers it so that 2,048 descriptors remain in a reader and 640 in a writer, and logs the
limit that the full number needs. Clients always get an eighth of the descriptors, so that a small deployment still
starts with a limit of 1,024.

**Test.** `DescriptorLimitTest`.

**Cost.** Fewer connections under a low limit. Below 2,340 descriptors a reader has less than its whole reserve.
