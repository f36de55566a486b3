# The chart's scheduling and upgrades

The project's earlier notes recorded these from reading.

**Fixed.** A disk tier in an `emptyDir` now requests its size as ephemeral storage, so a node cannot be overcommitted. With `reader.zones`, writers are spread over zones.

Both were only rendered (`check_unusual_values` in `deploy/test/check_chart.py`).

**Upgrades.** Each zone has a StatefulSet, so an upgrade restarted one reader in every zone at once, which no disruption budget limits, and
`podManagementPolicy: Parallel` did not wait for `minReadySeconds`. The sets now use `OnDelete`, and `ReaderRollout` evicts one outdated pod
when all are available.

| Rejected, by reasoning | Objection |
| --- | --- |
| `OrderedReady` | It is immutable, starts a fleet one reader at a time, and does not order the zones. |
| One StatefulSet for all zones | A pod cannot read its node's zone on most versions, and the change would replace all readers at once. |
| A Helm hook | 200 readers take hours, beyond Helm's timeout. |

**A wrong guess.** `rollingUpdate: null` was expected to remove the earlier chart's defaults. Helm 4's server-side apply kept them, and the
API server rejected the upgrade. That upgrade needs `--server-side=false`.

**Tests.** `ReaderRolloutTest`. `deploy/test/check_upgrade.py` passed with Kubernetes 1.34.3's API server and controller manager, from
b050df6's chart and from this one. It sets the pods' status itself, so no container ran.

**Cost.** A reader is not scheduled on a node without that space. There is one more pod of 384 MiB, with a Role. An upgrade takes over 30 s for each reader.
