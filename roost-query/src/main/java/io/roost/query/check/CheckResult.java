package io.roost.query.check;

import io.roost.query.version.ResolvedVersions;

/**
 * The answer for each id of a check, and the versions that were read.
 *
 * @param members has the answer for index {@code i} in bit {@code i % 64} of word {@code i / 64}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record CheckResult(ResolvedVersions versions, int idCount, long[] members) {
  public boolean isMember(int index) {
    return (members[index >>> 6] >>> index & 1) != 0;
  }

  public boolean[] toBooleans() {
    boolean[] answers = new boolean[idCount];
    for (int i = 0; i < idCount; i++) {
      answers[i] = isMember(i);
    }
    return answers;
  }
}
