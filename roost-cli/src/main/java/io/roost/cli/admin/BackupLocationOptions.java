package io.roost.cli.admin;

import io.roost.cli.options.StoreOptions;
import io.roost.protocol.Arguments;
import io.roost.storage.StorePin;
import io.roost.storage.backup.DirectoryStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that opens the LOCATION of a backup. */
final class BackupLocationOptions {
  /**
   * A scheme, a host or a home directory at the start, or an `s3:` that a path library has kept.
   */
  private static final Pattern MALFORMED_LOCATION =
      Pattern.compile("^[^/]*:|^[~\\s\\p{Z}\\p{Cf}'\"]|[\\s\\p{Z}]\\z|/(?i:s3a?):|^(?i:s3a?)//");

  @Option(
      names = "--backup-endpoint",
      paramLabel = "URL",
      description =
          "The endpoint of an s3:// LOCATION, or '' for Amazon S3. Default: the store's."
              + " ROOST_BACKUP_ACCESS_KEY_ID, ROOST_BACKUP_SECRET_ACCESS_KEY and any ROOST_BACKUP_SESSION_TOKEN give it its own credentials.")
  @Nullable String endpointList;

  @Option(
      names = "--backup-region",
      paramLabel = "REGION",
      description = "The region of an s3:// LOCATION. Default: the store's.")
  @Nullable String region;

  ObjectStore openLocation(String location, StoreOptions storeOptions) {
    if (!location.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      checkDirectory(location);
      return new DirectoryStore(Path.of(location));
    }
    StoreLocation parsed = StoreLocation.parse(location, endpointList);
    if (endpointList == null) {
      StoreLocation store = storeOptions.getLocation();
      parsed =
          new StoreLocation(
              parsed.bucket(), parsed.prefix(), store.endpoints(), store.credentials());
    }
    if (region != null) {
      parsed = parsed.withRegion(region);
    }
    String accessKeyId = System.getenv("ROOST_BACKUP_ACCESS_KEY_ID");
    String secretAccessKey = System.getenv("ROOST_BACKUP_SECRET_ACCESS_KEY");
    if (accessKeyId == null && secretAccessKey == null) {
      return openPinned(parsed);
    }
    if (accessKeyId == null || secretAccessKey == null) {
      throw Arguments.createError(
          "set both ROOST_BACKUP_ACCESS_KEY_ID and ROOST_BACKUP_SECRET_ACCESS_KEY, or neither");
    }
    String sessionToken = System.getenv("ROOST_BACKUP_SESSION_TOKEN");
    return openPinned(
        parsed.withCredentials(
            new StoreLocation.Credentials(accessKeyId, secretAccessKey, sessionToken)));
  }

  private static ObjectStore openPinned(StoreLocation location) {
    return location.openWithConnectionCheck(
        StoreLocation.DEFAULT_MAX_CONNECTIONS,
        StoreLocation.DEFAULT_REQUEST_TIMEOUT,
        new StorePin()::checkBackupLocation);
  }

  /** A backup to a mistyped URL would succeed in a directory where nobody looks for it. */
  private void checkDirectory(String location) {
    if (location.isBlank()) {
      throw Arguments.createError("LOCATION is empty; pass an s3:// prefix or a directory");
    }
    if (MALFORMED_LOCATION.matcher(location).find()) {
      throw Arguments.createError(
          "LOCATION %s looks like a mistyped URL or an unexpanded path; pass s3://BUCKET/PREFIX, or the absolute path of a directory"
              .formatted(Arguments.quoteValue(location)));
    }
    if (endpointList != null || region != null) {
      throw Arguments.createError("--backup-endpoint and --backup-region need an s3:// LOCATION");
    }
  }
}
