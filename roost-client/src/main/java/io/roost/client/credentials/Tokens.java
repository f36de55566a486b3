package io.roost.client.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.protocol.Principal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of a process. A server accepts all of them, and a client sends the first. They never
 * appear in a message. Thread-safe.
 */
public final class Tokens {
  private static final int MAX_LENGTH = 1024;

  /** The keys are digests, so that the time of a look-up reveals no part of a token. */
  private record Table(List<String> tokens, Map<ByteBuffer, Principal> principalsByDigest) {
    Table(Map<String, Principal> principals) {
      this(
          List.copyOf(principals.keySet()),
          principals.entrySet().stream()
              .collect(
                  Collectors.toMap(entry -> computeDigest(entry.getKey()), Map.Entry::getValue)));
    }
  }

  private final Supplier<Table> source;
  private final boolean sendsPeerToken;

  private Tokens(Supplier<Table> source, boolean sendsPeerToken) {
    this.source = source;
    this.sendsPeerToken = sendsPeerToken;
  }

  /** Returns one fixed token with every right, or none for null or the empty string. */
  public static Tokens of(@Nullable String token) {
    var table =
        new Table(
            token == null || token.isEmpty()
                ? Map.of()
                : Map.of(validateToken("The token", token), Principal.UNRESTRICTED));
    return new Tokens(() -> table, false);
  }

  /**
   * Returns the tokens of {@code file}, one a line, and follows its changes. They are never empty,
   * so truncating the file cannot turn authentication off.
   */
  public static Tokens watchFile(Path file) {
    return new Tokens(
        WatchedValue.watchFiles(List.of(file), () -> new Table(TokenFile.readFile(file))), false);
  }

  /** Returns the same tokens, whose {@link #getFirst} skips those that are not a peer's. */
  public Tokens selectPeerToken() {
    return new Tokens(source, true);
  }

  /** Returns the same instance until the file is reloaded. */
  public List<String> getAll() {
    return source.get().tokens();
  }

  /** Returns the token to send, which is empty if there is none. */
  public String getFirst() {
    Table table = source.get();
    for (String token : table.tokens()) {
      if (!sendsPeerToken
          || requireNonNull(table.principalsByDigest().get(computeDigest(token))).isPeer()) {
        return token;
      }
    }
    return "";
  }

  /** Returns the principal of the token whose {@link #computeDigest} is {@code digest}, if any. */
  public @Nullable Principal findPrincipal(ByteBuffer digest) {
    return source.get().principalsByDigest().get(digest);
  }

  public static ByteBuffer computeDigest(String token) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException failure) {
      throw new AssertionError(failure);
    }
  }

  static String validateToken(String subject, String token) {
    if (!token.matches("[!-~]{1," + MAX_LENGTH + "}")) {
      throw Arguments.createError(
          subject + " must be 1 to " + MAX_LENGTH + " printable ASCII characters without spaces");
    }
    return token;
  }
}
