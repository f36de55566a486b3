# The chart accepted wrong values, and rendered invalid objects (partly fixed)

The project's earlier notes recorded these from reading. The fixes in the table were only rendered.

| Symptom and cause | Fix |
| --- | --- |
| Without a schema, misspelt values were ignored, and any memory limit passed | `values.schema.json`, and a check of the minimum |
| A zone in upper case went into an object's name | The name has it in lower case |
| `ROOST_JAVA_OPTS` in `env` appeared twice | The chart [no longer sets it](dns-cache-extends-outage.md) |
| The JDK's security file overrode the negative DNS TTL | `Main` copies the system property to the security property |

**A changed `disk.limit`** with a storage class changed `volumeClaimTemplates`, which is immutable, so the upgrade was rejected. The chart now keeps an installed
StatefulSet's size with `lookup`. Kubernetes 1.34.3's API server rejected 10Gi to 20Gi before. Now it accepts that from the charts of b050df6 and 11b557a, and a decrease to 5Gi too.

**Open.** The chart does not expand claims, since that took [the reverted controller](chart-scheduling.md). `helm template` has no `lookup`, so its output still changes the field.

**Tests.** `check_unusual_values` and `check_disk_limit_upgrade` in `deploy/test/check_chart.py`, and `DnsTtlTest`.

**Cost.** A values file with unknown keys is refused.
