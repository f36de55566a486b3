package io.roost.client.credentials;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads PEM files for Netty, whose parser ignores an incomplete block. */
public final class PemFiles {
  private static final Pattern BLOCK =
      Pattern.compile("-+BEGIN ([^-]+)-+(?:(?!-+(?:BEGIN|END) ).)*+-+END \\1-+", Pattern.DOTALL);
  private static final Pattern BLOCK_FRAGMENT = Pattern.compile("-BEGIN |-[BEGIN]*\\z");

  private PemFiles() {}

  /** Returns the content of {@code file}, and fails if one of its blocks has no end. */
  public static byte[] readFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    String remainder = BLOCK.matcher(new String(content, ISO_8859_1)).replaceAll("");
    if (BLOCK_FRAGMENT.matcher(remainder).find()) {
      throw new IOException(file + " is truncated: a PEM block has no END line");
    }
    return content;
  }
}
