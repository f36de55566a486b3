package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.spi.scheme.AuthSchemeOption;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Utilities;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeParams;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Configures the AWS SDK: no retries, plain and signed request bodies, and a timeout on every
 * phase.
 */
final class S3Clients {
  private static final FallbackNameService NAME_SERVICE =
      new FallbackNameService(InetAddress::getAllByName, Duration.ofMillis(100));

  /** Enforces the timeouts of all clients. By default each client starts five threads. */
  static final ScheduledThreadPoolExecutor TIMER = createTimer();

  static final long TIMEOUT_NANOS_PER_BYTE = 1000;

  /**
   * With any value, this header keeps MinIO from answering the GET of a missing key from its
   * replication target, where another publisher may have created it. Other stores ignore it.
   */
  static final String NO_REPLICA_HEADER = "X-Minio-Source-Proxy-Request";

  /** Aliases such as those of Outposts, which have their own authentication schemes. */
  private static final Pattern SPECIAL_BUCKET = Pattern.compile(".*--[a-z]+-s3");

  private S3Clients() {}

  static ObjectStore open(
      StoreLocation location,
      int maxConnections,
      Duration timeout,
      boolean isForPolling,
      @Nullable ConnectionCheck connectionCheck) {
    List<URI> endpoints = location.endpoints();
    Region region =
        location.region() == null
            ? resolveRegion(!endpoints.isEmpty())
            : Region.of(location.region());
    boolean isLoopback =
        !endpoints.isEmpty()
            && endpoints.stream().map(URI::getHost).allMatch(ProxyRoutePlanner::isLoopback);
    // The shards share the credentials, because each instance has a thread.
    var credentials =
        new StoreCredentials(
            CredentialSources.selectSource(location, isLoopback),
            StoreCredentials.REFRESH_INTERVAL);
    if (endpoints.isEmpty()) {
      return openEndpoint(
          location,
          null,
          region,
          credentials,
          maxConnections,
          timeout,
          isForPolling,
          connectionCheck);
    }
    List<ObjectStore> shards = new ArrayList<>();
    for (URI endpoint : endpoints) {
      shards.add(
          openEndpoint(
              location,
              endpoint,
              region,
              credentials,
              maxConnections,
              timeout,
              isForPolling,
              endpoints.size() == 1 ? connectionCheck : null));
    }
    return shards.size() == 1 ? shards.getFirst() : new ShardedObjectStore(shards);
  }

  private static ObjectStore openEndpoint(
      StoreLocation location,
      @Nullable URI endpoint,
      Region region,
      StoreCredentials credentials,
      int maxConnections,
      Duration timeout,
      boolean isForPolling,
      @Nullable ConnectionCheck connectionCheck) {
    var proxies = new ProxyRoutePlanner(System.getenv());
    var tls = new StoreTls(location, endpoint);
    var addresses = new AddressRotation(NAME_SERVICE, System::nanoTime);
    Apache5HttpClient.Builder http =
        proxies
            .createClientBuilder()
            .maxConnections(maxConnections)
            .connectionTimeout(getConnectTimeout(timeout))
            .connectionAcquisitionTimeout(timeout)
            // So the retry after a timeout takes no connection that died together with the first.
            .connectionMaxIdleTime(timeout)
            .socketTimeout(Duration.ZERO)
            .expectContinueEnabled(false)
            .dnsResolver(addresses)
            .tlsTrustManagersProvider(tls::getTrustManagers);
    var sdkStore = new AtomicReference<ObjectStore>();
    Function<AttributeMap, SdkHttpClient> httpFactory = http::buildWithDefaults;
    boolean checksConnections =
        connectionCheck != null
            && !SPECIAL_BUCKET.matcher(location.bucket()).matches()
            && proxies.selectProxy(endpoint == null ? getAmazonUrl(location, region) : endpoint)
                == null;
    if (connectionCheck != null && checksConnections) {
      httpFactory =
          _ ->
              new ConnectionCheckingHttpClient(
                  connectionCheck,
                  key -> sdkStore.get().get(key),
                  tls,
                  addresses,
                  maxConnections,
                  timeout);
    }
    S3Client client =
        S3Client.builder()
            .httpClientBuilder(new IdleTimeoutHttpClient.Factory(httpFactory, timeout))
            .endpointOverride(endpoint)
            .forcePathStyle(endpoint != null)
            .region(region)
            .credentialsProvider((AwsCredentialsProvider) credentials::getCredentials)
            .authSchemeProvider(S3Clients::resolveSignedPayloadSchemes)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(configuration ->
                configuration
                    .retryStrategy(AwsRetryStrategy.doNotRetry())
                    .scheduledExecutorService(TIMER)
                    .executionInterceptors(
                        checksConnections
                            ? List.of(new ListingEchoInterceptor())
                            : List.of(
                                new ListingEchoInterceptor(), new MinioConnectionInterceptor())))
            .build();
    RangeClient rangeClient = null;
    if ((isForPolling || !checksConnections)
        && !SPECIAL_BUCKET.matcher(location.bucket()).matches()) {
      URI bucketUrl = resolveBucketUrl(client.utilities(), location.bucket());
      if (proxies.selectProxy(bucketUrl) == null) {
        var signer = new GetSigner(bucketUrl, region, credentials, InstantSource.system());
        rangeClient =
            new RangeClient(
                bucketUrl,
                tls,
                addresses,
                signer,
                maxConnections,
                timeout,
                connectionCheck,
                location.prefix());
      }
    }
    Duration checkTimeout =
        timeout.multipliedBy(
            checksConnections ? ConnectionCheckingHttpClient.MAX_CHECK_REQUEST_COUNT : 0);
    sdkStore.set(
        new S3ObjectStore(client, null, credentials, location, timeout, checkTimeout, false));
    return new S3ObjectStore(
        client, rangeClient, credentials, location, timeout, checkTimeout, isForPolling);
  }

  private static URI getAmazonUrl(StoreLocation location, Region region) {
    return resolveBucketUrl(S3Utilities.builder().region(region).build(), location.bucket());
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

  /** Returns the timeout of connecting to one address, which leaves time to try another. */
  static Duration getConnectTimeout(Duration requestTimeout) {
    return requestTimeout.dividedBy(2);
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

  /** Signs each body's SHA-256, which the store verifies. The SDK omits it over HTTPS. */
  private static List<AuthSchemeOption> resolveSignedPayloadSchemes(S3AuthSchemeParams parameters) {
    return S3AuthSchemeProvider.defaultProvider().resolveAuthScheme(parameters).stream()
        .map(scheme ->
            scheme.toBuilder()
                .putSignerProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, true)
                .build())
        .toList();
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    var timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("roost-store-timer").factory());
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
