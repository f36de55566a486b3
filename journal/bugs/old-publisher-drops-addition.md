# A publisher of b4ced8b drops additions

Fixed by format 3: see [abort-records.md](../decisions/abort-records.md). This entry explains why no earlier release could.

The project's own earlier notes listed it as a limit. `roost publish` of b4ced8b replaces a list with a stale export and exits
with 0, although a later release has acknowledged an addition. The guard runs in the publisher, and that release has none.

## Attempts

Only stored data can stop a released program. These options were judged by reading both releases' sources; none was built.

| Option | Why it fails |
| --- | --- |
| A new format version or field in the pointer, the settings or the current record | b4ced8b and b050df6 have the same decoders for these and for the catalog, and the same `PointerVerifier`. Whatever stops one stops the other, and b050df6 must keep publishing during a rolling upgrade. |
| An unreadable `combined/first-version`, the one key that only publishers of b4ced8b read | They read it only to look up a load id beyond the short history. A plain replacement never does. |
| `max_removed_share` 0 after the first addition, which b4ced8b obeys | b050df6 obeys it too, and would refuse valid removals and `--allow-removals`. |
| Readers refuse, or writers undo, a version without links that follows an addition | The load is acknowledged by then. b4ced8b has no `--allow-removals`, so an intended removal looks the same. |

No stored state makes a plain replacement of b4ced8b fail while one of b050df6 with `--allow-removals` succeeds: both read the same keys and
apply the same checks to them. A format change will close this once upgrades from b050df6 need no longer be rolling. Until then only the store can
exclude the old program, if the upgraded jobs get new credentials and the old ones are revoked.
