# A partitioned writer added a removed id back

Found by an independent model tester. [late-original-adds-id-back.md](late-original-adds-id-back.md) has the cause, the state of the fix and its tests.
