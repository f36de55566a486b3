package io.roost.client.credentials;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          secret read=*                  | needs a name=
          secret name=-                  | needs a name=
          secret secret                  | may have only name=
          secret name=a reads=secret     | may have only name=
          secret name=a read=a read=b    | each once
          secret name=a read=a, secret   | without spaces
          secret name=a read=a,          | pattern of read=
          secret name=a write=*.secret   | pattern of write=
          secret name=a admin=a**        | pattern of admin=
          write=secret.*                 | must start with a token
          first-secret name=a read=a     | repeats the token
          """)
  void refusesLineWithoutQuotingIt(String line, String expectedMessage, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("tokens"), "first-secret\n\n" + line);
    assertThatThrownBy(() -> Tokens.watchFile(file))
        .hasMessageContainingAll("Line 3 of " + file, expectedMessage)
        .hasMessageNotContaining("secret");
  }
}
