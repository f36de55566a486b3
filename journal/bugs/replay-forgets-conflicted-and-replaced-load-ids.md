# After a replay, the retry of a stale export committed

An independent model tester found it by following the manual. The replay's last step cancelled the load ids that were refused or cancelled, but not those that got `conflict`, whose start record the backup lacks.
A replay by time also left the original ids of replacements unused. A retried job then started anew, and undid a later export.

The step now cancels both kinds. It also says that an addition is repeated directly after its replay, which one could read as after all loads.

**Test.** `ReplayTest.aRetriedExportUndoesNoLaterOne`, whose `Replayer` follows the manual.
