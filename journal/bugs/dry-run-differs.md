# A dry run succeeded, but its load was refused

A known issue with two causes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The same request was refused before, as for a missing operand | A refusal's key and a default load id are digests of the URI, which included `dry_run=true` | Both leave that parameter out. A dry run reads refusals, and still records none. |
| A command's removal or `--allow-removals` has a load id but no start version | The check ran only before the start record's write | It runs for a dry run too |

Over HTTP, a dry run is documented to need no start version, so it gets the current one. It matches a recorded refusal only if its other parameters are the load's, in the same order.

The first test also showed that each repeat of a refused request stored its message with one more "was already refused" in front. That is fixed too.

**Cost.** A command's dry run can now exit with 2, where its load would. The dry run of a request that has published shows no change, as its repeat makes none.

**Tests.** `SegmentEndpointsTest.aDryRunOfARefusedLoadHasTheOutcomeOfTheLoad` and `aRefusedDryRunBindsNoLoadAndNeedsNoStartVersion`, and `SegmentLoaderTest.aDryRunNeedsAStartVersionIfItsLoadDoes`.
