package io.roost.reader.net;

import java.util.concurrent.atomic.AtomicInteger;

/** What the connections of one event loop share. */
record EventLoopState(
    BufferBudget budget,
    BacklogShedder shedder,
    FlushBatch flushBatch,
    DeadlineMonitor deadlines,
    FailureLog failureLog,
    Session.Factory sessions,
    AtomicInteger busyConnectionCount) {}
