package io.roost.reader.net;

/** What the connections of one event loop share. */
record EventLoopState(
    BufferBudget budget,
    BacklogShedder shedder,
    FlushBatch flushBatch,
    FailureLog failureLog,
    Session.Factory sessions) {}
