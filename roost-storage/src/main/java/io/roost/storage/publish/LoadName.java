package io.roost.storage.publish;

import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A load id, and the token that uses it.
 *
 * <p>Invariant: no version, start record or abort record of a named token applies to a load of a
 * token with another name. Those without a name apply to every load, because only a bare token or
 * the store's credentials can write them.
 *
 * <p>For a caller without a name, the load id means the first load that any token has sent with it,
 * except a token that may only add. That one writes no start record, and its versions and abort
 * records have its hash. So they still apply to itself at a writer that has it as a bare token.
 *
 * @param tokenName empty for a bare token or the store's credentials
 * @param tokenHash a short hash of the secret of a bare token, or of a named one that may only add
 *     to the segment. Otherwise it is empty.
 */
public record LoadName(String loadId, String tokenName, String tokenHash) {
  /** The abort scope for all callers without a name. No token has this name. */
  private static final String ANY_TOKEN = "*";

  /** Creates the name of a load that uses the store's credentials. */
  public LoadName(String loadId) {
    this(loadId, "", "");
  }

  /** Returns the notes from which {@link LoadOptions#getLoadName} takes a token's name and hash. */
  public static Map<String, String> createTokenNotes(String tokenName, String tokenHash) {
    var notes = new HashMap<>(Map.of(TokenNames.NOTE, tokenName, TokenNames.HASH_NOTE, tokenHash));
    notes.values().removeIf(String::isEmpty);
    return notes;
  }

  /** Returns whether a record applies whose token has this name and hash. Both may be empty. */
  boolean acceptsToken(String recordedName, String recordedHash) {
    return tokenName.isEmpty()
        ? recordedHash.isEmpty() || recordedHash.equals(tokenHash)
        : recordedName.isEmpty() || recordedName.equals(tokenName);
  }

  /** Returns whether the load that {@code record} holds under {@code storedId} is this one. */
  boolean ownsLoad(VersionRecord record, String storedId) {
    return acceptsToken(
        TokenNames.findName(record, storedId).orElse(""),
        TokenNames.findHash(record, storedId).orElse(""));
  }

  /** Returns the id that every process uses in place of one that another token has taken. */
  String formatAlternative(String takenId) {
    return takenId + "~@" + tokenName;
  }

  /** Returns the prefixes of the requests under which this load's abort is recorded. */
  List<String> listWrittenScopes() {
    return tokenName.isEmpty()
        ? List.of("")
        : List.of(
            formatScope(tokenName),
            tokenHash.isEmpty() ? formatScope(ANY_TOKEN) : formatHashScope());
  }

  /** Returns the prefixes of the requests whose abort records bind this load. */
  List<String> listBindingScopes() {
    return tokenName.isEmpty() && !tokenHash.isEmpty()
        ? List.of("", formatScope(ANY_TOKEN), formatHashScope())
        : List.of("", formatScope(tokenName.isEmpty() ? ANY_TOKEN : tokenName));
  }

  private String formatHashScope() {
    return "token-hash=" + tokenHash + "\n";
  }

  private static String formatScope(String name) {
    return "token=" + name + "\n";
  }
}
