package io.roost.client.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedValueTest {
  private Path file;
  private WatchedValue<List<String>> tokens;

  @BeforeEach
  void watchTokenFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("tokens"), "first\r\n\n second \n");
    tokens =
        new WatchedValue<>(
            List.of(file), () -> List.copyOf(TokenFile.readFile(file, null).principals().keySet()));
  }

  @Test
  void reloadsFileWithUnchangedSizeAndModificationTime() throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Files.writeString(file, "third\r\n\n second \n");
    Files.setLastModifiedTime(file, modificationTime);
    tokens.reloadIfChanged();
    assertThat(tokens.get()).containsExactly("third", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "valid\nsecret with spaces"})
  void keepsTokensWhileFileIsInvalid(String content) throws IOException {
    Files.writeString(file, content);
    tokens.reloadIfChanged();
    assertThat(tokens.get()).containsExactly("first", "second");
    assertThatThrownBy(() -> Tokens.watchFile(file))
        .hasMessageContaining(file.toString())
        .hasMessageNotContaining("secret");
  }

  @Test
  void followsFileThatIsDeletedAndCreatedAgain() throws IOException {
    Files.delete(file);
    tokens.reloadIfChanged();
    assertThat(tokens.get()).containsExactly("first", "second");
    Files.writeString(file, "third");
    tokens.reloadIfChanged();
    assertThat(tokens.get()).containsExactly("third");
  }
}
