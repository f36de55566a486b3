package io.roost.storage.publish;

import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import java.util.List;

/**
 * A load id, and the token that uses it.
 *
 * <p>Invariant: no version, start record or abort record of a named token applies to a load of a
 * token with another name. Those without a name apply to every load, because only a bare token or
 * the store's credentials can write them.
 *
 * @param tokenName empty for a bare token or the store's credentials. The load id then means the
 *     first load that any token has sent with it, so a token may be bare at one writer and named at
 *     another.
 */
public record LoadName(String loadId, String tokenName) {
  /** The abort scope for callers without a name. No token has this name. */
  private static final String ANY_TOKEN = "*";

  /** Returns whether a record of the token {@code recordedName}, which may be empty, applies. */
  boolean acceptsToken(String recordedName) {
    return tokenName.isEmpty() || recordedName.isEmpty() || recordedName.equals(tokenName);
  }

  /** Returns whether the load that {@code record} holds under {@code storedId} is this one. */
  boolean ownsLoad(VersionRecord record, String storedId) {
    return acceptsToken(TokenNames.findName(record, storedId).orElse(""));
  }

  /** Returns the id that every process uses in place of one that another token has taken. */
  String formatAlternative(String takenId) {
    return takenId + "~@" + tokenName;
  }

  /** Returns the prefixes of the requests under which this load's abort is recorded. */
  List<String> listWrittenScopes() {
    return tokenName.isEmpty()
        ? List.of("")
        : List.of(formatScope(tokenName), formatScope(ANY_TOKEN));
  }

  /** Returns the prefixes of the requests whose abort records bind this load. */
  List<String> listBindingScopes() {
    return List.of("", formatScope(tokenName.isEmpty() ? ANY_TOKEN : tokenName));
  }

  private static String formatScope(String name) {
    return "token=" + name + "\n";
  }
}
