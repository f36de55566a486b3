package io.roost.client.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
  private static final String RESTRICTED_LINE =
      "3hJd9uRz name=mailer read=t42.*,opted-out write=opted-out-test\n";
  private static final String RESTRICTED_TEXT =
      "Vq7kXw0e name=readers read=* admin=*\n# mail\n" + RESTRICTED_LINE;

  @TempDir private Path directory;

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
          ---                            | separator or heading
          [secret]                       | separator or heading
          //secret                       | separator or heading
          secret:                        | separator or heading
          """)
  void refusesLineWithoutQuotingIt(String line, String expectedMessage) throws IOException {
    Path file = Files.writeString(directory.resolve("tokens"), "first-secret\n\n" + line);
    assertThatThrownBy(() -> Tokens.watchFile(file))
        .hasMessageContainingAll("Line 3 of " + file, expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void ignoresCommentsAndAByteOrderMark() throws IOException {
    String text = "\uFEFF#\r\n#mailer\r\n  # two words\r\n#old name=a read=*\r\nse#cret\r\n#-----";
    assertThat(parseText(text, null).principals()).containsOnlyKeys("se#cret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "secret",
        "old-token\nnew-token",
        "0123456789abcdef0123\nfedcba9876543210",
        "a name=a read=opted-out",
        "readers name=readers read=* admin=*\n0123456789abcdef"
      })
  void acceptsAFileWithoutALastLineFeed(String text) throws IOException {
    TokenFile previous = parseText(text, null);
    assertThat(parseText(text, previous).principals())
        .containsOnlyKeys(parseText(text + "\n", null).principals().keySet());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RESTRICTED_TEXT,
        "Vq7kXw0e0123456789abcdef\n3hJd9uRz0123456789abcdef\n",
        "Vq7kXw0e\n" + RESTRICTED_LINE
      })
  void noTruncatedRewriteGrantsMoreThanTheWholeFile(String text) throws IOException {
    for (String previousText : List.of(text, text.strip())) {
      checkEveryTruncation(text, 0, parseText(previousText, null));
    }
  }

  @Test
  void noTruncatedNewLineGrantsMoreThanTheWholeFile() throws IOException {
    checkEveryTruncation(RESTRICTED_TEXT, 0, parseText("other name=other read=*\n", null));
    checkEveryTruncation("Vq7kXw0e\n3hJd9uRz\n", 0, parseText("Vq7kXw0e\n", null));
  }

  @Test
  void aStartRefusesAGuessableStartOfAToken() {
    String text = "0123456789abcdef0123 name=a read=*\n3hJd9uRz";
    assertThatThrownBy(() -> parseText(text, null)).hasMessageContaining("has no line feed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mail name=mailer add=opted-out", "mail name=mailer add=opted", "new"})
  void aSuspectLastLineDoesNotKeepARemovedToken(String lastLine) throws IOException {
    String readers = "readers name=readers read=* admin=*\n";
    TokenFile previous =
        parseText(readers + "leaked name=leaked write=*\nmail name=mailer add=opted-out\n", null);

    Map<String, Principal> principals = parseText(readers + lastLine, previous).principals();

    assertThat(principals).containsKey("readers").doesNotContainKeys("leaked", "new");
    assertThat(
            principals.containsKey("mail")
                && principals.get("mail").hasRight(Right.ADD, "opted-out"))
        .isEqualTo(lastLine.startsWith("mail"));
  }

  /** These bytes are also a whole file that docs/security.md allows. */
  @ParameterizedTest
  @ValueSource(strings = {"Vq7kXw0e\n", RESTRICTED_LINE})
  void expectedFailureAStartRefusesEveryTruncatedLine(String text) {
    assertThatThrownBy(() -> checkEveryTruncation(text, 0, null))
        .isInstanceOf(AssertionError.class);
  }

  private void checkEveryTruncation(String text, int minLength, TokenFile previous)
      throws IOException {
    Map<String, Principal> expected = parseText(text, null).principals();
    for (int length = minLength; length < text.length(); length++) {
      Map<String, Principal> actual;
      try {
        actual = parseText(text.substring(0, length), previous).principals();
      } catch (RoostException refusal) {
        continue;
      }
      assertThat(expected).containsKeys(actual.keySet().toArray(String[]::new));
      actual.forEach((token, principal) -> {
        for (Right right : Right.values()) {
          for (String segment :
              List.of("t4", "t42", "t42.a", "opted", "opted-out", "opted-out-test")) {
            assertThat(
                    principal.hasRight(right, segment)
                        && !expected.get(token).hasRight(right, segment))
                .as("%s has %s on %s", token, right, segment)
                .isFalse();
          }
        }
      });
    }
  }

  private TokenFile parseText(String text, TokenFile previous) throws IOException {
    return TokenFile.readFile(Files.writeString(directory.resolve("tokens"), text), previous);
  }
}
