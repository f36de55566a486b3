package io.roost.devstore;

import java.util.concurrent.Executor;

/** What all connections of one test store share. {@code workers} runs the steps that block. */
record StoreServices(
    RequestAuthenticator authenticator,
    FaultInjector injector,
    RequestCounters counters,
    ControlApi controlApi,
    ReadHandler readHandler,
    WriteHandler writeHandler,
    Executor workers) {}
