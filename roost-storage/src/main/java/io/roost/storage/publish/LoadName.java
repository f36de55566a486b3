package io.roost.storage.publish;

import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A load id, and the token that uses it.
 *
 * <p>Invariant: no version, start record or abort record of a named token applies to a load of a
 * token with another name or none. Those without a name apply to every load, because only a bare
 * token or the store's credentials can write them.
 *
 * @param tokenName empty for a bare token. It is null for a caller with the store's credentials,
 *     whose load id means the first load that any token has sent with it.
 */
public record LoadName(String loadId, @Nullable String tokenName) {
  /** The abort scope for callers with the store's credentials. No token has this name. */
  private static final String ANY_TOKEN = "*";

  /** Returns whether a record of the token {@code recordedName}, which may be empty, applies. */
  boolean acceptsToken(String recordedName) {
    return tokenName == null || recordedName.isEmpty() || recordedName.equals(tokenName);
  }

  /** Returns whether the load that {@code record} holds under {@code storedId} is this one. */
  boolean ownsLoad(VersionRecord record, String storedId) {
    return acceptsToken(TokenNames.findName(record, storedId).orElse(""));
  }

  /** Returns the token name that this load's records get. */
  String getRecordedName() {
    return tokenName == null ? "" : tokenName;
  }

  /** Returns the id that every process uses in place of one that another token has taken. */
  String formatAlternative(String takenId) {
    return takenId + "~@" + getRecordedName();
  }

  /** Returns the prefixes of the requests under which this load's abort is recorded. */
  List<String> listWrittenScopes() {
    return getRecordedName().isEmpty()
        ? List.of("")
        : List.of(formatScope(getRecordedName()), formatScope(ANY_TOKEN));
  }

  /** Returns the prefixes of the requests whose abort records bind this load. */
  List<String> listBindingScopes() {
    if (tokenName == null) {
      return List.of("", formatScope(ANY_TOKEN));
    }
    return tokenName.isEmpty() ? List.of("") : List.of("", formatScope(tokenName));
  }

  private static String formatScope(String name) {
    return "token=" + name + "\n";
  }
}
