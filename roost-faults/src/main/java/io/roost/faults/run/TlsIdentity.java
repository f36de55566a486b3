package io.roost.faults.run;

import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** A self-signed certificate for 127.0.0.1 that all services of one run share. */
record TlsIdentity(Path keyStoreFile, Path certificateFile, Path keyFile) {
  private static final String ALIAS = "roost";
  private static final String PASSWORD = "fault-test";

  /** The validity of a year on each side of today covers every injected clock offset. */
  private static final String KEYTOOL_OPTIONS =
      "-genkeypair -keyalg EC -groupname secp256r1 -dname CN=127.0.0.1 -ext san=ip:127.0.0.1,dns:localhost -startdate -1y -validity 730";

  /** Must precede this JVM's first use of TLS, which reads the trust store's properties. */
  static TlsIdentity enableTls(LocalCluster cluster, Path directory)
      throws IOException, InterruptedException {
    TlsIdentity identity = generateIdentity(directory);
    List<String> options = new ArrayList<>();
    identity
        .getTrustProperties()
        .forEach((name, value) -> {
          System.setProperty(name, value);
          options.add("\"-D" + name + "=" + value + "\"");
        });
    // Unlike ROOST_JAVA_OPTS, this variable accepts a quoted path with spaces.
    cluster.setEnvironment("JDK_JAVA_OPTIONS", String.join(" ", options));
    cluster.setEnvironment("ROOST_TLS_CA", identity.certificateFile().toString());
    cluster.enableTls(identity.certificateFile(), identity.keyFile());
    return identity;
  }

  private static TlsIdentity generateIdentity(Path directory)
      throws IOException, InterruptedException {
    Path keyStoreFile = directory.resolve("identity.p12").toAbsolutePath();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(KEYTOOL_OPTIONS.split(" ", -1)));
    command.addAll(
        List.of("-alias", ALIAS, "-storepass", PASSWORD, "-keystore", keyStoreFile.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (keytool.waitFor() != 0) {
      throw new IOException("keytool exited with code " + keytool.exitValue() + ": " + output);
    }
    try {
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
      byte[] certificate = keyStore.getCertificate(ALIAS).getEncoded();
      byte[] key = keyStore.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded();
      return new TlsIdentity(
          keyStoreFile,
          writePem(keyStoreFile.resolveSibling("certificate.pem"), "CERTIFICATE", certificate),
          writePem(keyStoreFile.resolveSibling("key.pem"), "PRIVATE KEY", key));
    } catch (GeneralSecurityException failure) {
      throw new IOException("Cannot read the key store " + keyStoreFile, failure);
    }
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return Files.writeString(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, text, label));
  }

  /** Returns the system properties that make a JVM trust only this certificate. */
  private Map<String, String> getTrustProperties() {
    return Map.of(
        "javax.net.ssl.trustStore",
        keyStoreFile.toString(),
        "javax.net.ssl.trustStorePassword",
        PASSWORD);
  }
}
