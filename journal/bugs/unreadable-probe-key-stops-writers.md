# One unreadable key stopped the loads of running writers

An independent model tester found it in the [confirmation of the store around each commit](bound-load-commits-in-another-store.md), before any release. That read only `guard/conditions`, so 503s for this one key failed every load.

If that read fails, an unchanged `guard/origin` now confirms the store.

Test: `IdentityCheckingStoreTest.aRunningWriterPublishesWhileTheProbeKeyIsUnreadable`.
