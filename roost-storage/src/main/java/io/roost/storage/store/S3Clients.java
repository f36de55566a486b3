package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Utilities;

/** Configures the AWS SDK: no retries, plain request bodies, and a timeout on every phase. */
final class S3Clients {
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|\\[::1]|127(\\.\\d+){3}");

  /** Enforces the timeouts of all clients. By default each client starts five threads. */
  static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private static final long TIMEOUT_NANOS_PER_BYTE = 1000;

  /** Directory buckets and Outposts aliases, which have their own authentication schemes. */
  private static final Pattern SPECIAL_BUCKET = Pattern.compile(".*--[a-z]+-s3");

  private S3Clients() {}

  static ObjectStore open(StoreLocation location, int maxConnections, Duration timeout) {
    if (location.endpoints().isEmpty()) {
      return openEndpoint(location, null, maxConnections, timeout);
    }
    List<ObjectStore> shards = new ArrayList<>();
    for (URI endpoint : location.endpoints()) {
      shards.add(openEndpoint(location, endpoint, maxConnections, timeout));
    }
    return shards.size() == 1 ? shards.getFirst() : new ShardedObjectStore(shards);
  }

  private static ObjectStore openEndpoint(
      StoreLocation location, @Nullable URI endpoint, int maxConnections, Duration timeout) {
    boolean isLoopback = endpoint != null && LOOPBACK_HOST.matcher(endpoint.getHost()).matches();
    Region region = resolveRegion(endpoint != null);
    AwsCredentialsProvider credentials = createCredentialsProvider(location, isLoopback);
    ProxyConfiguration proxy =
        ProxyConfiguration.builder()
            .useEnvironmentVariableValues(!isLoopback)
            .useSystemPropertyValues(!isLoopback)
            .build();
    var tls = new StoreTls(location, endpoint);
    S3Client client =
        S3Client.builder()
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(maxConnections)
                    .connectionTimeout(timeout)
                    .connectionAcquisitionTimeout(timeout)
                    .socketTimeout(timeout)
                    .expectContinueEnabled(false)
                    .tlsTrustManagersProvider(tls::getTrustManagers)
                    .proxyConfiguration(proxy))
            .endpointOverride(endpoint)
            .forcePathStyle(endpoint != null)
            .region(region)
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(configuration ->
                configuration
                    .retryStrategy(AwsRetryStrategy.doNotRetry())
                    .scheduledExecutorService(TIMER)
                    .addExecutionInterceptor(new MinioConnectionInterceptor()))
            .build();
    RangeClient rangeClient = null;
    if (!SPECIAL_BUCKET.matcher(location.bucket()).matches()) {
      URI bucketUrl = resolveBucketUrl(client.utilities(), location.bucket());
      if (proxy.host() == null || proxy.nonProxyHosts().contains(bucketUrl.getHost())) {
        var signer = new GetSigner(bucketUrl, region, credentials);
        rangeClient = new RangeClient(bucketUrl, tls, signer, maxConnections, timeout);
      }
    }
    return new S3ObjectStore(client, rangeClient, location, timeout);
  }

  /** Returns the URL that precedes an encoded key, by the SDK's endpoint rules. */
  static URI resolveBucketUrl(S3Utilities utilities, String bucket) {
    String objectUrl = utilities.getUrl(request -> request.bucket(bucket).key("key")).toString();
    return URI.create(objectUrl).resolve(".");
  }

  /** Returns the timeout of a request that transfers {@code bodyLength} bytes. */
  static Duration extendTimeout(Duration timeout, long bodyLength) {
    return timeout.plusNanos(bodyLength * TIMEOUT_NANOS_PER_BYTE);
  }

  /** An explicit endpoint has no use for the EC2 instance's region, so it is never looked up. */
  private static Region resolveRegion(boolean hasEndpoint) {
    if (hasEndpoint) {
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(),
              new AwsProfileRegionProvider(),
              () -> Region.US_EAST_1)
          .getRegion();
    }
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "no AWS region is configured: set AWS_REGION, or pass an endpoint",
          failure);
    }
  }

  /** A loopback endpoint never gets the instance's role, and may be used anonymously. */
  private static AwsCredentialsProvider createCredentialsProvider(
      StoreLocation location, boolean isLoopback) {
    StoreLocation.Credentials credentials = location.credentials();
    if (credentials != null) {
      return StaticCredentialsProvider.create(
          AwsBasicCredentials.create(credentials.accessKeyId(), credentials.secretAccessKey()));
    }
    if (isLoopback) {
      return AwsCredentialsProviderChain.of(
          SystemPropertyCredentialsProvider.create(),
          EnvironmentVariableCredentialsProvider.create(),
          ProfileCredentialsProvider.create(),
          AnonymousCredentialsProvider.create());
    }
    return DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build();
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    var timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("roost-store-timer").factory());
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
