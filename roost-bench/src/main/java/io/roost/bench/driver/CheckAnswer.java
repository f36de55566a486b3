package io.roost.bench.driver;

import io.roost.bench.workload.Query;
import java.util.Map;

/**
 * The reply to one call, over any protocol.
 *
 * @param members the answer for each id
 * @param versions the version of each operand of the query, or 0 if the reply names none
 */
@SuppressWarnings("ArrayRecordComponent")
public record CheckAnswer(boolean[] members, long[] versions) {
  CheckAnswer(boolean member, long... versions) {
    this(new boolean[] {member}, versions);
  }

  static long[] orderVersions(Query query, Map<String, Long> versionsByName) {
    return query.operands().stream()
        .mapToLong(segment -> versionsByName.getOrDefault(segment.getName(), 0L))
        .toArray();
  }
}
