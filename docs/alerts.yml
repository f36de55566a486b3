# Prometheus alert rules for one fleet. operations.md says what to do for each.
groups:
  - name: roost
    rules:
      - alert: RoostReaderStale
        expr: roost_freshness_age_seconds > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The reader cannot confirm the catalog.
      - alert: RoostCorruptData
        expr: increase(roost_store_corrupt_reads_total[10m]) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: Bytes from the store failed their checksum.
      - alert: RoostInternalErrors
        expr: increase(roost_request_errors_total{code="internal"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Requests fail with internal errors.
      - alert: RoostOverloaded
        expr: sum(rate(roost_request_errors_total{code="overloaded"}[5m])) > 0.001 * sum(rate(roost_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 0.1% of requests are refused.
      - alert: RoostMissRatioHigh
        expr: sum(rate(roost_cache_misses_total[5m])) > 0.01 * sum(rate(roost_request_duration_seconds_count{operation="check"}[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of checks wait for the store, so p99 is store latency.
      - alert: RoostStoreThrottled
        expr: sum(rate(roost_store_throttled_requests_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The store throttles data reads.
      - alert: RoostMembersDisagree
        expr: max(roost_members) > min(roost_members)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Readers see different member lists.
      - alert: RoostMemoryNearLimit
        expr: roost_memory_resident_bytes > 0.995 * roost_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Resident memory has used the reserve below the limit.
