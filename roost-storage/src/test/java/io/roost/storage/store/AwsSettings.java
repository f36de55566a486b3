package io.roost.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Replaces the machine's AWS configuration with system properties until it is closed. */
final class AwsSettings implements AutoCloseable {
  private final Map<String, String> originalProperties = new HashMap<>();
  private final Path configFile;

  AwsSettings(Path directory) {
    // A property hides the environment variable, even if it is empty.
    setProperty("aws.accessKeyId", "");
    setProperty("aws.webIdentityTokenFile", "");
    setProperty("aws.profile", "default");
    configFile = directory.resolve("aws-config");
    setProperty("aws.configFile", configFile.toString());
    setProperty("aws.sharedCredentialsFile", directory.resolve("aws-credentials").toString());
    setProperty("aws.disableEc2Metadata", "true");
    setProperty("aws.region", "us-east-1");
  }

  void setProperty(String name, String value) {
    if (!originalProperties.containsKey(name)) {
      originalProperties.put(name, System.getProperty(name));
    }
    System.setProperty(name, value);
  }

  void writeConfig(String text) throws IOException {
    Files.writeString(configFile, text);
  }

  @Override
  public void close() {
    originalProperties.forEach(
        (name, value) -> System.getProperties().compute(name, (_, _) -> value));
  }
}
