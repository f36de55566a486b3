package io.roost.bench.driver;

import java.util.Map;

/** The reply to one check, over any protocol. */
record CheckAnswer(boolean member, Map<String, Long> versions) {}
