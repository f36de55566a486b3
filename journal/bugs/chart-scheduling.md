# The chart's scheduling and upgrades

The project's earlier notes recorded these from reading.

**Fixed.** A disk tier in an `emptyDir` now requests its size as ephemeral storage, so a node cannot be overcommitted. With `reader.zones`, writers are spread over zones.

Both were only rendered (`check_unusual_values` in `deploy/test/check_chart.py`).

**Upgrades (open).** Each zone has a StatefulSet, so an upgrade restarted one reader in every zone at once, which no disruption budget limits, and
`podManagementPolicy: Parallel` did not wait for `minReadySeconds`. In 29a51d3 the sets used `OnDelete`, and a controller evicted one outdated pod
when all were available.

| Rejected, by reasoning | Objection |
| --- | --- |
| `OrderedReady` | It is immutable, starts a fleet one reader at a time, and does not order the zones. |
| One StatefulSet for all zones | A pod cannot read its node's zone on most versions, and the change would replace all readers at once. |
| A Helm hook | 200 readers take hours, beyond Helm's timeout. |

**A wrong guess.** `rollingUpdate: null` was expected to remove the earlier chart's defaults. Helm 4's server-side apply kept them, and the
API server rejected the upgrade. That upgrade needs `--server-side=false`.

Upgrades from b050df6's chart worked with Kubernetes 1.34.3's API server and controller manager, without containers.

**Why it was reverted.** A model tester's review showed that one pod on a dead node silently stopped the upgrade of all zones, as did `maxUnavailable: 0`.
`helm --wait` no longer waited for the readers, and the chart needed one more pod, with a Role that may delete pods. That is worse than
restarting one reader in each zone, which the chart documents. `tools/known-issues/test_deployment.py` shows the bug.

**`minReadySeconds` depends on Kubernetes.** A script marked pods ready for a real API server and controller manager. It replaced a zone's three readers after:

| Controller manager | `minReadySeconds` | Seconds |
| --- | --- | --- |
| 1.33.4 | 30 | 0, 1, 1 |
| 1.34.3 | 30 | 0, 30, 90 |
| 1.34.3 | 0 | 0, 1, 1 |

So the chart is unchanged. For older versions, a readiness probe's initial delay would also prolong every recovery from a crash, and a longer `preStop` every eviction. Neither was built.
