package io.roost.writer.service;

import io.netty.handler.codec.http.HttpHeaders;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ProxyInputStream;

/** Verifies a request body against its checksum headers. */
final class BodyDigests {
  private static final String MD5_HEADER = "Content-MD5";
  private static final List<String> HEADERS =
      List.of(MD5_HEADER, "Content-Digest", "Repr-Digest", "Digest");
  private static final Pattern ENTRY =
      Pattern.compile("(?i)(?:^|,)\\s*(md5|sha|sha-256|sha-512)=:?([^:,;\\s]*)");

  private BodyDigests() {}

  static boolean hasDigest(HttpHeaders headers) {
    return HEADERS.stream().anyMatch(headers::contains);
  }

  /** Returns a view of {@code body} that fails at its end unless every digest matches. */
  static InputStream verifyBody(HttpHeaders headers, InputStream body) {
    InputStream verified = body;
    for (String header : HEADERS) {
      for (String value : headers.getAll(header)) {
        Matcher entry = ENTRY.matcher(header.equals(MD5_HEADER) ? "md5=" + value : value);
        if (!entry.find()) {
          throw Arguments.createError(header + " must have a sha-256, sha-512, sha or md5 digest");
        }
        do {
          verified = verifyDigest(verified, header, entry.group(1), entry.group(2));
        } while (entry.find());
      }
    }
    return verified;
  }

  static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("the Java runtime lacks " + algorithm, missing);
    }
  }

  private static InputStream verifyDigest(
      InputStream body, String header, String algorithm, String expected) {
    MessageDigest digest = createDigest(algorithm);
    return new ProxyInputStream(new DigestInputStream(body, digest)) {
      private boolean isVerified;

      @Override
      protected void afterRead(int count) throws IOException {
        if (count < 0 && !isVerified) {
          String actual = Base64.getEncoder().encodeToString(digest.digest());
          if (!actual.equals(expected)) {
            throw new IOException(
                "its %s digest in Base64 is %s, but %s has %s"
                    .formatted(algorithm, actual, header, Arguments.quoteValue(expected)));
          }
          isVerified = true;
        }
      }
    };
  }
}
