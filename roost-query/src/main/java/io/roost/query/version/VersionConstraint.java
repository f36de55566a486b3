package io.roost.query.version;

/** Requires exactly {@code version}, or the current version provided that it is at least that. */
record VersionConstraint(String segment, long version, boolean isExact) {}
