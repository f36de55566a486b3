package io.roost.cli.options;

import io.roost.client.credentials.Tokens;
import io.roost.protocol.Arguments;
import java.nio.file.Path;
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
    String fileName = System.getenv(variable + "_FILE");
    return selectTokens(
        System.getenv(variable),
        fileName == null ? null : Path.of(fileName),
        variable + " and " + variable + "_FILE");
  }

  private static Tokens selectTokens(@Nullable String token, @Nullable Path file, String names) {
    if (token != null && file != null) {
      throw Arguments.createError(names + " cannot both be set");
    }
    return file == null ? Tokens.of(token) : Tokens.watchFile(file);
  }
}
