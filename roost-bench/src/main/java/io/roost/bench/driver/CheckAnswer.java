package io.roost.bench.driver;

import java.util.Map;

/**
 * The reply to one call, over any protocol.
 *
 * @param members the answer for each id
 */
@SuppressWarnings("ArrayRecordComponent")
public record CheckAnswer(boolean[] members, Map<String, Long> versions) {
  CheckAnswer(boolean member, Map<String, Long> versions) {
    this(new boolean[] {member}, versions);
  }
}
