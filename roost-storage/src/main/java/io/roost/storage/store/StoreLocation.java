package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The address of a store, and the factory of its clients.
 *
 * @param prefix empty, or ending in {@code /}
 * @param endpoints none for Amazon S3, one for a compatible store, or the shards of a test store
 * @param credentials static credentials, or null for the standard AWS sources
 * @param trustedCertificates a PEM file of authorities to trust besides the JDK's, or null for the
 *     file in {@code AWS_CA_BUNDLE}
 * @param region that of the bucket, or null for the standard AWS sources
 */
public record StoreLocation(
    String bucket,
    String prefix,
    List<URI> endpoints,
    @Nullable Credentials credentials,
    @Nullable Path trustedCertificates,
    @Nullable String region) {
  public static final int DEFAULT_MAX_CONNECTIONS = 512;
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Pattern STORE_URL =
      Pattern.compile("s3://([A-Za-z0-9][A-Za-z0-9._-]{0,254})(/\\P{Cntrl}{0,700}|)");

  /** An access key. The test store tells clients apart by {@code accessKeyId}. */
  public record Credentials(
      String accessKeyId, String secretAccessKey, @Nullable String sessionToken) {
    public Credentials(String accessKeyId, String secretAccessKey) {
      this(accessKeyId, secretAccessKey, null);
    }

    @Override
    public String toString() {
      return "Credentials[accessKeyId=" + accessKeyId + "]";
    }
  }

  public StoreLocation {
    if (bucket.matches(".*--xa?-s3")) {
      throw createInvalidArgument(
          "bucket '"
              + bucket
              + "' is an S3 directory bucket, which does not list keys in order; use a general purpose bucket");
    }
    endpoints = List.copyOf(endpoints);
  }

  public StoreLocation(
      String bucket, String prefix, List<URI> endpoints, @Nullable Credentials credentials) {
    this(bucket, prefix, endpoints, credentials, null, null);
  }

  /**
   * Parses {@code s3://BUCKET[/PREFIX]} and optional comma-separated endpoint URLs.
   *
   * @throws RoostException {@code invalid_argument} if either is malformed
   */
  public static StoreLocation parse(String storeUrl, @Nullable String endpointList) {
    Matcher matcher = STORE_URL.matcher(storeUrl);
    if (!matcher.matches()) {
      throw createInvalidArgument(
          "store must be s3://BUCKET[/PREFIX], "
              + (storeUrl.contains("@")
                  ? "without a user name or password"
                  : "but is '" + storeUrl + "'"));
    }
    String path = matcher.group(2).endsWith("/") ? matcher.group(2) : matcher.group(2) + "/";
    if (path.contains("//") || path.contains("/./") || path.contains("/../")) {
      throw createInvalidArgument(
          "store '" + storeUrl + "' has an empty, '.' or '..' component in its prefix");
    }
    List<URI> endpoints =
        endpointList == null || endpointList.isBlank()
            ? List.of()
            : Arrays.stream(endpointList.split(",", -1)).map(StoreLocation::parseEndpoint).toList();
    if (Set.copyOf(endpoints).size() != endpoints.size()) {
      throw createInvalidArgument("endpoint list '" + endpointList + "' has a duplicate");
    }
    return new StoreLocation(matcher.group(1), path.substring(1), endpoints, null);
  }

  /** Returns this location with static credentials. */
  public StoreLocation withCredentials(String accessKeyId, String secretAccessKey) {
    return withCredentials(new Credentials(accessKeyId, secretAccessKey));
  }

  public StoreLocation withCredentials(Credentials value) {
    return new StoreLocation(bucket, prefix, endpoints, value, trustedCertificates, region);
  }

  /** Returns this location in another region than the process's. */
  public StoreLocation withRegion(String value) {
    if (!value.matches("[A-Za-z0-9_-]{1,64}")) {
      throw createInvalidArgument(
          "region must be a name such as eu-west-1, but is '" + value + "'");
    }
    return new StoreLocation(bucket, prefix, endpoints, credentials, trustedCertificates, value);
  }

  /** Returns this location with the PEM file of the authorities that verify HTTPS endpoints. */
  public StoreLocation withTrustedCertificates(Path file) {
    return new StoreLocation(bucket, prefix, endpoints, credentials, file, region);
  }

  /** Opens a client with up to 512 connections and a request timeout of 5 s. */
  public ObjectStore open() {
    return open(DEFAULT_MAX_CONNECTIONS, DEFAULT_REQUEST_TIMEOUT);
  }

  /**
   * Opens a client with its own connection pool. No request is sent yet.
   *
   * @param requestTimeout the limit of a whole request. For an upload, a range or a stream it
   *     limits the time without progress.
   */
  public ObjectStore open(int maxConnections, Duration requestTimeout) {
    return S3Clients.open(this, maxConnections, requestTimeout, false, null);
  }

  /**
   * As {@link #openWithConnectionCheck}, for a process that polls and seldom writes. Its GETs
   * bypass the SDK, at a tenth of the CPU time, and so keep no connection open for a write that
   * follows.
   */
  public ObjectStore openForPolling(
      int maxConnections, Duration requestTimeout, ConnectionCheck check) {
    return S3Clients.open(this, maxConnections, requestTimeout, true, check);
  }

  /**
   * As {@link #open(int, Duration)}, but a connection carries no request before {@code check} has
   * accepted it.
   */
  public ObjectStore openWithConnectionCheck(
      int maxConnections, Duration requestTimeout, ConnectionCheck check) {
    return S3Clients.open(this, maxConnections, requestTimeout, false, check);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }

  private static URI parseEndpoint(String text) {
    if (text.contains("@")) {
      throw createInvalidArgument("endpoint must not contain a user name or password");
    }
    String message = "endpoint must be http[s]://HOST[:PORT], but is '" + text + "'";
    URI endpoint;
    try {
      endpoint = new URI(text.strip());
    } catch (URISyntaxException failure) {
      throw new RoostException(ErrorCode.INVALID_ARGUMENT, message, failure);
    }
    if (!("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))
        || endpoint.getHost() == null
        || endpoint.getPort() > 65535
        || endpoint.getRawQuery() != null
        || endpoint.getRawFragment() != null) {
      throw createInvalidArgument(message);
    }
    return endpoint;
  }

  private static RoostException createInvalidArgument(String message) {
    return new RoostException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
