# Prometheus alert rules for one fleet. operations.md says what to do for each.
groups:
  - name: roost
    rules:
      - alert: RoostReaderDown
        expr: up == 0 and on (job, instance) last_over_time(roost_ready[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A reader does not answer scrapes.
      - alert: RoostFleetShrank
        expr: count(roost_ready) < max_over_time(count(roost_ready)[1h:1m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The fleet has fewer readers than within the last hour.
      - alert: RoostNoReadyReaders
        expr: absent(roost_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No reader is ready.
      - alert: RoostStoreEmpty
        expr: roost_segments == 0 and roost_ready == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The reader's store holds no segments, so its bucket or prefix may be mistyped.
      - alert: RoostTokensRejected
        expr: increase(roost_request_errors_total{code="unauthenticated"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A client or peer keeps sending a token that the reader does not accept.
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
          summary: Bytes from the store failed their checksum, or a current object is truncated or missing.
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
        # A check probes each of its operands, so single checks are compared with requests and not with probes.
        expr: |
          sum(rate(roost_cache_remote_misses_total{class="check"}[5m]))
            > 0.01 * (sum(rate(roost_request_duration_seconds_count{operation="check"}[5m])) - sum(rate(roost_peer_requests_total[5m]))) > 0
          or sum(rate(roost_cache_remote_misses_total[5m]))
            > 0.01 * sum(rate(roost_cache_hits_total[5m]) + rate(roost_cache_misses_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of checks or of probes miss both memory and disk, so p99 is store latency.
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
      - alert: RoostCacheShrank
        expr: roost_memory_cache_limit_bytes < 0.5 * (roost_memory_max_cache_limit_bytes - 32 * 2^20)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Unbudgeted memory has displaced half of the cache.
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
