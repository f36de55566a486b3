package io.roost.cli.options;

import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects a command's tokens from its options and the environment. */
public final class TokenSources {
  private TokenSources() {}

  /**
   * Returns the tokens of {@code --token} or {@code --token-file}. Without either, it uses the
   * environment variable {@code variable}, or the one with the suffix {@code _FILE}.
   */
  public static Tokens loadTokens(@Nullable String token, @Nullable Path file, String variable) {
    if (token != null || file != null) {
      return selectTokens(token, file, "--token and --token-file");
    }
    String fileName = readVariable(variable + "_FILE");
    return selectTokens(
        readVariable(variable),
        fileName == null ? null : Path.of(fileName),
        variable + " and " + variable + "_FILE");
  }

  /**
   * As {@link #loadTokens}, but an empty value is an error where it would turn authentication off.
   */
  public static Tokens loadServerTokens(
      @Nullable String token, @Nullable Path file, String variable) {
    if ("".equals(token)) {
      throw Arguments.createError("--token must not be empty");
    }
    Tokens tokens = loadTokens(token, file, variable);
    for (String name : List.of(variable, variable + "_FILE")) {
      if (tokens.getAll().isEmpty() && System.getenv(name) != null) {
        throw Arguments.createError(
            "Set " + name + " to a value that is not empty, or unset it to accept every request");
      }
    }
    return tokens;
  }

  private static @Nullable String readVariable(String name) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : value;
  }

  private static Tokens selectTokens(@Nullable String token, @Nullable Path file, String names) {
    if (token != null && file != null) {
      throw Arguments.createError(names + " cannot both be set");
    }
    return file == null ? Tokens.of(token) : Tokens.watchFile(file);
  }
}
