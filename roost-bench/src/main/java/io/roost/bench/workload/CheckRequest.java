package io.roost.bench.workload;

/** One client call: a check of one id, or a batch of several. */
@SuppressWarnings("ArrayRecordComponent")
public record CheckRequest(long timeNanos, CheckKind kind, Query query, long[] ids) {}
