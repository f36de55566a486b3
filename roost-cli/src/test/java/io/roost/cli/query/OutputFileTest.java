package io.roost.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
  /** Linux's encoding of {@code u::rw,u:0:-,g::r,m::r,o::r}. */
  private static final byte[] ACL =
      HexFormat.of()
          .parseHex(
              "02000000"
                  + "01000600ffffffff"
                  + "0200000000000000"
                  + "04000400ffffffff"
                  + "10000400ffffffff"
                  + "20000400ffffffff");

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsTheAclOfAReplacedFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("ids.txt"), "2\n3\n");
    assumeThatCode(() -> AccessControlLists.writeAcl(file, ACL)).doesNotThrowAnyException();

    new OutputFile(file).replaceContent(new ByteArrayInputStream(new byte[] {'1'}));

    assertThat(file).hasContent("1");
    assertThat(AccessControlLists.readAcl(file)).isEqualTo(ACL);
  }
}
