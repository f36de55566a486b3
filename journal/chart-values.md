# The chart accepted wrong values, and rendered invalid objects (partly fixed)

The project's earlier notes recorded these from reading. No cluster was available, so only the rendered objects are tested.

| Symptom and cause | Fix |
| --- | --- |
| Without a schema, misspelt values were ignored, and any memory limit passed | `values.schema.json`, and a check of the minimum |
| A zone in upper case went into an object's name | The name has it in lower case |
| `ROOST_JAVA_OPTS` in `env` appeared twice | It is appended to the chart's own options |
| The JDK's security file overrode the negative DNS TTL | `Main` copies the system property to the security property |

**Not attempted.** With a storage class, a changed `disk.limit` changes `volumeClaimTemplates`, which is immutable. Reading the existing size with `lookup` needs an API server to test.

**Tests.** `check_unusual_values` in `deploy/test/check_chart.py`, and `NegativeDnsTtlTest`.

**Cost.** A values file with unknown keys is refused.
