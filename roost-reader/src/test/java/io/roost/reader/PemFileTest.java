package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 15, 200})
  void refusesAFileThatEndsInsideItsSecondBlock(int length) throws Exception {
    var identity = TestCertificate.createIn(directory);
    String block = Files.readString(identity.certificateFile());
    Files.writeString(identity.certificateFile(), block + block.substring(0, length));

    assertThatThrownBy(identity::createServerContext).hasMessageContaining("is truncated");
    assertThatThrownBy(identity::createClientContext).hasMessageContaining("is truncated");
  }

  @Test
  void acceptsCommentsAndAKeyBesideTheCertificate() throws Exception {
    var identity = TestCertificate.createIn(directory);
    Path file =
        Files.writeString(
            directory.resolve("combined.pem"),
            String.join(
                "\r\n# self-signed ---\r\n",
                "Bag Attributes",
                Files.readString(identity.keyFile()),
                Files.readString(identity.certificateFile()),
                "end"));
    var combined = new TestCertificate(file, file);

    assertThat(combined.createServerContext().isServer()).isTrue();
    assertThat(combined.createClientContext()).isNotNull();
  }
}
