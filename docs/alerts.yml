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
      - alert: RoostDataReadsFailing
        expr: sum without (priority) (increase(roost_store_unavailable_reads_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The reader cannot read segment data, so cache misses and scans fail.
      - alert: RoostCorruptData
        expr: increase(roost_store_corrupt_reads_total[10m]) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: Bytes from the store failed their checksum.
      - alert: RoostVersionRegression
        expr: increase(roost_version_regressions_total[10m]) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: A segment went backward in the store, so the reader refuses it.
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
  - name: roost-writer
    rules:
      - alert: RoostCollectionStale
        expr: time() - max(roost_writer_last_good_collection_timestamp_seconds) > 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No garbage collection has ended without problems for an hour.
      - alert: RoostWriterMissing
        expr: absent(roost_writer_store_reachable)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No writer is running, so nothing collects garbage or repairs the catalog.
      - alert: RoostWriterStoreUnreachable
        expr: roost_writer_store_reachable == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A writer cannot read from the store.
      - alert: RoostPublishFailures
        expr: sum(increase(roost_writer_errors_total{code=~"outcome_unknown|internal|corrupt_data"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A publish failed in the writer or has an unknown outcome.
      - alert: RoostPublishRefused
        expr: sum(increase(roost_writer_errors_total{code="guard_refused"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A guard refused a load, so a segment keeps its old version.
