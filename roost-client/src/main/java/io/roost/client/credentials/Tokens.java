package io.roost.client.credentials;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of a process. A server accepts all of them, and a client sends the first. They never
 * appear in a message. Thread-safe.
 */
public final class Tokens {
  private static final int MAX_LENGTH = 1024;

  private final Supplier<List<String>> source;

  private Tokens(Supplier<List<String>> source) {
    this.source = source;
  }

  /** Returns one fixed token, or none for null or the empty string. */
  public static Tokens of(@Nullable String token) {
    List<String> tokens =
        token == null || token.isEmpty() ? List.of() : List.of(validateToken("The token", token));
    return new Tokens(() -> tokens);
  }

  /**
   * Returns the tokens of {@code file}, one a line, and follows its changes. They are never empty,
   * so truncating the file cannot turn authentication off.
   */
  public static Tokens watchFile(Path file) {
    return new Tokens(WatchedValue.watchFiles(List.of(file), () -> readFile(file)));
  }

  public List<String> getAll() {
    return source.get();
  }

  /** Returns the token to send, which is empty if there is none. */
  public String getFirst() {
    List<String> tokens = getAll();
    return tokens.isEmpty() ? "" : tokens.get(0);
  }

  static List<String> readFile(Path file) {
    List<String> tokens;
    try {
      tokens =
          Files.readAllLines(file).stream()
              .filter(line -> !line.isBlank())
              .map(line -> validateToken("Each line of " + file, line.strip()))
              .toList();
    } catch (IOException failure) {
      throw Arguments.createError("Cannot read the token file " + file + ": " + failure);
    }
    if (tokens.isEmpty()) {
      throw Arguments.createError("The token file " + file + " has no token");
    }
    return tokens;
  }

  private static String validateToken(String subject, String token) {
    if (!token.matches("[!-~]{1," + MAX_LENGTH + "}")) {
      throw Arguments.createError(
          subject + " must be 1 to " + MAX_LENGTH + " printable ASCII characters without spaces");
    }
    return token;
  }
}
