package io.roost.reader.fleet;

/** All that the state machines act on. A real reader and the simulation differ only in these. */
record Environment(
    FleetSettings settings,
    Scheduler scheduler,
    FleetTransport transport,
    FleetStore store,
    Catalog catalog,
    DataPlane dataPlane) {}
