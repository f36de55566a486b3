# For `promtool test rules`. Each fault starts at minute 60. No alert may fire before it, and only its own after it.
rule_files: [../../docs/alerts.yml]
tests:
  - name: a reader dies
    interval: 1m
    input_series:
      - &writer {series: roost_writer_store_reachable, values: 1x180}
      - {series: 'up{job="r", instance="a"}', values: 1x59 0x60}
      - {series: 'roost_ready{job="r", instance="a"}', values: 1x59 stale}
      - {series: 'roost_ready{job="r", instance="b"}', values: 1x120}
      - {series: 'up{job="other", instance="c"}', values: 0x120}
    promql_expr_test:
      - &healthy {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 59m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 63m
        exp_samples: [{labels: '{alertname="RoostReaderDown"}', value: 1}]
  - name: a reader leaves service discovery
    interval: 1m
    input_series:
      - *writer
      - {series: 'roost_ready{instance="a"}', values: 1x20 stale _ 1x36 stale}
      - {series: 'roost_ready{instance="b"}', values: 1x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 72m
        exp_samples: [{labels: '{alertname="RoostFleetShrank"}', value: 1}]
  - name: all readers die
    interval: 1m
    input_series:
      - *writer
      - {series: 'roost_ready', values: 1x59 stale}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples: [{labels: '{alertname="RoostNoReadyReaders"}', value: 1}]
  - name: a reader restarts with a mistyped prefix
    interval: 1m
    input_series:
      - &reader {series: roost_ready, values: 1x180}
      - *writer
      - {series: 'roost_segments', values: 9x59 0x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostStoreEmpty"}', value: 1}]
  - name: a client keeps a removed token
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_request_errors_total{code="unauthenticated"}', values: 0x20 1x38 100+100x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostTokensRejected"}', value: 1}]
  - name: catalog polls fail
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_freshness_age_seconds', values: 0.4x59 60+60x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples: [{labels: '{alertname="RoostReaderStale"}', value: 1}]
  - name: the store denies data reads
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_store_unavailable_reads_total{priority="check"}', values: 0x20 1x38 100+100x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 64m
        exp_samples: [{labels: '{alertname="RoostDataReadsFailing"}', value: 1}]
  - name: one read fails its checksum
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_store_corrupt_reads_total{priority="check"}', values: 0x59 1x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples: [{labels: '{alertname="RoostCorruptData"}', value: 1}]
  - name: a pointer goes backward
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_version_regressions_total', values: 0x59 1x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples: [{labels: '{alertname="RoostVersionRegression"}', value: 1}]
  - name: requests fail internally
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_request_errors_total{code="internal"}', values: 0x59 100+100x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostInternalErrors"}', value: 1}]
  - name: refusals rise from 0.05% to 1%
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_request_errors_total{code="overloaded"}', values: 0+5x59 400+100x60}
      - {series: 'roost_request_duration_seconds_count{operation="check"}', values: 0+10000x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 67m
        exp_samples: [{labels: '{alertname="RoostOverloaded"}', value: 1}]
  - name: misses of batched checks rise from 0.5% to 5% of probes
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_cache_misses_total', values: 0+500x59 35000+5000x60}
      - {series: 'roost_cache_hits_total', values: 0+100000x120}
      - {series: 'roost_cache_remote_misses_total{class="batch"}', values: 0+500x59 35000+5000x60}
      - {series: 'roost_request_duration_seconds_count{operation="check"}', values: 0+100x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 78m
        exp_samples: [{labels: '{alertname="RoostMissRatioHigh"}', value: 1}]
  - name: a disk cache stops serving nine of ten misses
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_cache_misses_total', values: 0+5000x120}
      - {series: 'roost_cache_hits_total', values: 0+95000x120}
      - {series: 'roost_cache_remote_misses_total{class="check"}', values: 0+500x59 34500+5000x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 78m
        exp_samples: [{labels: '{alertname="RoostMissRatioHigh"}', value: 1}]
  - name: misses of forwarded checks of eight operands rise from 0.5% to 2%, which is 0.25% of probes
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_cache_misses_total', values: 0+50x59 3150+200x60}
      - {series: 'roost_cache_remote_misses_total{class="check"}', values: 0+50x59 3150+200x60}
      - {series: 'roost_cache_hits_total', values: 0+80000x120}
      - {series: 'roost_request_duration_seconds_count{operation="check"}', values: 0+30000x120}
      - {series: 'roost_peer_requests_total', values: 0+20000x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 79m
        exp_samples: [{labels: '{alertname="RoostMissRatioHigh"}', value: 1}]
  - name: the store throttles
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_store_throttled_requests_total{priority="scan"}', values: 0+6x59 1000+600x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 67m
        exp_samples: [{labels: '{alertname="RoostStoreThrottled"}', value: 1}]
  - name: the fleet splits
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_members{instance="a"}', values: 3x59 2x60}
      - {series: 'roost_members{instance="b"}', values: 3x20 2 3x37 1x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostMembersDisagree"}', value: 1}]
  - name: an agent displaces the cache
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_memory_cache_limit_bytes', values: 150000000x59 50000000x60}
      - {series: 'roost_memory_max_cache_limit_bytes', values: 200000000x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostCacheShrank"}', value: 1}]
  - name: an agent uses the memory reserve
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_memory_resident_bytes', values: 990x59 999x60}
      - {series: 'roost_memory_limit_bytes', values: 1000x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples: [{labels: '{alertname="RoostMemoryNearLimit"}', value: 1}]
  - name: collections fail
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_writer_last_good_collection_timestamp_seconds', values: 0+60x59 3600x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 155m
        exp_samples: [{labels: '{alertname="RoostCollectionStale"}', value: 1}]
  - name: the last writer dies
    interval: 1m
    input_series:
      - *reader
      - {series: 'roost_writer_store_reachable', values: 1x59 stale}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 76m
        exp_samples: [{labels: '{alertname="RoostWriterMissing"}', value: 1}]
  - name: a writer loses the store
    interval: 1m
    input_series:
      - *reader
      - {series: 'roost_writer_store_reachable', values: 1x59 0x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 63m
        exp_samples: [{labels: '{alertname="RoostWriterStoreUnreachable"}', value: 1}]
  - name: a publish has an unknown outcome
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_writer_errors_total{code="outcome_unknown"}', values: 0x59 1x60}
      - {series: 'roost_writer_errors_total{code="conflict"}', values: 0+1x120}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples: [{labels: '{alertname="RoostPublishFailures"}', value: 1}]
  - name: a guard refuses a load
    interval: 1m
    input_series:
      - *reader
      - *writer
      - {series: 'roost_writer_errors_total{code="guard_refused"}', values: 0x59 1x60}
    promql_expr_test:
      - *healthy
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples: [{labels: '{alertname="RoostPublishRefused"}', value: 1}]
