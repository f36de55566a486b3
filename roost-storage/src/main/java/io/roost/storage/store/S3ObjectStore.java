package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Response;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.utils.FunctionalUtils;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An S3 bucket, through the AWS SDK. Interrupting a virtual thread aborts its request. Uploads and
 * their completion have no total timeout, only that of {@link IdleTimeoutHttpClient}.
 */
final class S3ObjectStore implements ObjectStore {
  /** Beside continuous deletes, MinIO denies about one write in 1,000. */
  private static final int MAX_DENIED_WRITE_COUNT = 4;

  private final S3Client client;
  private final @Nullable RangeClient rangeClient;
  private final StoreCredentials credentials;
  private final StoreLocation location;
  private final String bucket;
  private final Duration requestTimeout;
  private final Duration checkTimeout;
  private final boolean isForPolling;

  /**
   * Ranged reads use {@code rangeClient} unless it is null, and with {@code isForPolling} so do
   * others. A call may take {@code checkTimeout} longer, for the check of a new connection.
   */
  S3ObjectStore(
      S3Client client,
      @Nullable RangeClient rangeClient,
      StoreCredentials credentials,
      StoreLocation location,
      Duration requestTimeout,
      Duration checkTimeout,
      boolean isForPolling) {
    this.checkTimeout = checkTimeout;
    this.isForPolling = isForPolling;
    this.rangeClient = rangeClient;
    this.client = client;
    this.credentials = credentials;
    this.location = location;
    this.bucket = location.bucket();
    this.requestTimeout = requestTimeout;
  }

  @Override
  public String getEndpoint() {
    return location.endpoints().isEmpty()
        ? ""
        : String.valueOf(location.endpoints().getFirst().getAuthority());
  }

  @Override
  public String getUrl() {
    return location.toString();
  }

  @Override
  public Optional<StoredObject> get(String key) {
    return toOptional(readObject(key, null, null));
  }

  @Override
  public Optional<StoredObject> get(String key, LongConsumer lengthListener) {
    return toOptional(readObject(key, null, lengthListener));
  }

  private static Optional<StoredObject> toOptional(ConditionalRead read) {
    return read instanceof StoredObject object ? Optional.of(object) : Optional.empty();
  }

  @Override
  public ConditionalRead getIfChanged(String key, String etag) {
    return readObject(key, etag, null);
  }

  private StoredObject getWithSdk(
      String key, @Nullable String knownEtag, @Nullable LongConsumer lengthListener) {
    GetObjectRequest request = createGet(key, 0).ifNoneMatch(knownEtag).build();
    return translateFailures(
        "GET",
        key,
        () -> {
          var object =
              client.getObject(
                  request,
                  (response, body) -> {
                    if (lengthListener != null) {
                      lengthListener.accept(
                          Objects.requireNonNullElse(response.contentLength(), Long.MAX_VALUE));
                    }
                    return readBody(response, body);
                  });
          var reply = S3Replies.checkResult(object.response());
          return new StoredObject(object.asByteArrayUnsafe(), reply.eTag(), reply.lastModified());
        });
  }

  /** Keeps a slow body from using {@link #checkTimeout}, since another connection may be fast. */
  private ResponseBytes<GetObjectResponse> readBody(
      GetObjectResponse response, AbortableInputStream body) throws Exception {
    Future<?> timer =
        S3Clients.TIMER.schedule(body::abort, requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
    try {
      return ResponseTransformer.<GetObjectResponse>toBytes().transform(response, body);
    } finally {
      timer.cancel(false);
    }
  }

  private ConditionalRead readObject(
      String key, @Nullable String knownEtag, @Nullable LongConsumer lengthListener) {
    try {
      return isForPolling && rangeClient != null && lengthListener == null
          ? rangeClient.readObject(toAbsoluteKey(key), knownEtag)
          : getWithSdk(key, knownEtag, lengthListener);
    } catch (StoreException failure) {
      var notModified = S3Replies.findNotModified(failure);
      if (knownEtag != null && notModified.isPresent()) {
        return S3Replies.confirmsEtag(notModified.get(), knownEtag)
            ? new ConditionalRead.Unchanged()
            : readObject(key, null, lengthListener);
      }
      if (failure.getKind() == Kind.NOT_FOUND) {
        return new ConditionalRead.Missing();
      }
      throw failure;
    }
  }

  @Override
  public RangeResponse openRange(String key, long offset, long length) {
    return rangeClient == null
        ? ObjectStore.super.openRange(key, offset, length)
        : rangeClient.openRange(toAbsoluteKey(key), offset, length, true);
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    // A slow response may have a degraded connection or share a slow link. Its bytes are kept, and
    // the remainder is requested on another connection, which makes progress in both cases.
    for (long position = 0; position < destination.byteSize(); ) {
      MemorySegment remainder = destination.asSlice(position);
      long deadlineNanos =
          System.nanoTime()
              + S3Clients.extendTimeout(requestTimeout, remainder.byteSize()).toNanos();
      BooleanSupplier isBeforeDeadline = () -> System.nanoTime() - deadlineNanos < 0;
      position +=
          rangeClient == null
              ? getRangeWithSdk(key, offset + position, remainder, isBeforeDeadline)
              : rangeClient.readRangeWhile(
                  toAbsoluteKey(key), offset + position, remainder, isBeforeDeadline);
    }
  }

  private long getRangeWithSdk(
      String key, long offset, MemorySegment destination, BooleanSupplier shouldContinue) {
    long length = destination.byteSize();
    String range = offset + "-" + (offset + length - 1);
    GetObjectRequest request = createGet(key, length).range("bytes=" + range).build();
    return translateFailures(
        "GET",
        key,
        () -> {
          var body =
              openBody(
                  request, reply -> S3Replies.checkRange(reply.contentRange(), offset, length));
          try (body) {
            long byteCount = HttpConnection.readWhile(body, destination, shouldContinue);
            if (byteCount < length) {
              body.abort();
            }
            return byteCount;
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  /** Returns the body of a GET, or aborts it if {@code headerCheck} throws. */
  private ResponseInputStream<GetObjectResponse> openBody(
      GetObjectRequest request, Consumer<GetObjectResponse> headerCheck) {
    ResponseInputStream<GetObjectResponse> body = client.getObject(request);
    try {
      headerCheck.accept(body.response());
      return body;
    } catch (RuntimeException failure) {
      body.abort();
      throw failure;
    }
  }

  @Override
  public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
    return ObjectChecksum.fromHead(
        retrier.call(() -> sendHead(key, request -> request.checksumMode(ChecksumMode.ENABLED))),
        partNumber ->
            retrier.call(() ->
                ObjectChecksum.readPartHead(
                    () -> sendHead(key, request -> request.partNumber(partNumber)))));
  }

  private HeadObjectResponse sendHead(String key, Consumer<HeadObjectRequest.Builder> customizer) {
    HeadObjectRequest request =
        HeadObjectRequest.builder()
            .bucket(bucket)
            .key(toAbsoluteKey(key))
            .overrideConfiguration(createOverrides(0))
            .applyMutation(customizer)
            .build();
    return translateFailures("HEAD", key, () -> client.headObject(request));
  }

  @Override
  public InputStream openStream(String key) {
    ResponseInputStream<?> body =
        translateFailures(
            "GET", key, () -> openBody(createGet(key, 0).build(), S3Replies::checkResult));
    return new FilterInputStream(body) {
      // Aborts, because closing the SDK's stream would download the remaining bytes.
      @Override
      public void close() {
        body.abort();
      }
    };
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(toAbsoluteKey(key))
            .ifMatch(formatIfMatch(condition.expectedEtag()))
            .ifNoneMatch(condition.mustBeAbsent() ? "*" : null)
            .contentMD5(computeContentMd5(content, content.length))
            .build();
    try {
      return sendWrite(
              "PUT", key, () -> client.putObject(request, createBody(content, content.length)))
          .eTag();
    } catch (StoreException failure) {
      throw new StoreException(
          S3Replies.classifyPutFailure(failure.getKind(), condition),
          failure.getMessage(),
          failure.getCause());
    }
  }

  /** Ceph matches only an ETag without quotes. Amazon S3 gets it as it was received. */
  private @Nullable String formatIfMatch(@Nullable String etag) {
    return etag == null || getEndpoint().isEmpty() ? etag : etag.replace("\"", "");
  }

  @Override
  public void delete(String key) {
    sendDelete(
        key,
        () ->
            client.deleteObject(request ->
                request
                    .bucket(bucket)
                    .key(toAbsoluteKey(key))
                    .overrideConfiguration(createOverrides(0))));
  }

  @Override
  public ListPage listPage(String prefix, String startAfter, String continuationToken) {
    ListObjectsV2Request request =
        createList(prefix)
            .startAfter(startAfter.isEmpty() ? null : toAbsoluteKey(startAfter))
            .continuationToken(continuationToken.isEmpty() ? null : continuationToken)
            .build();
    ListObjectsV2Response response = send("LIST", prefix, () -> client.listObjectsV2(request));
    return new ListPage(
        response.contents().stream().map(this::toSummary).toList(),
        response.isTruncated() ? response.nextContinuationToken() : "");
  }

  /**
   * SeaweedFS 4.18 reads a limited number of each directory's entries, delete markers included, and
   * then continues with the next directory. No further request of that kind shows the gap.
   */
  @Override
  public List<ObjectSummary> listLatestVersions(String prefix, StoreRetrier retrier) {
    List<ObjectSummary> objects = new ArrayList<>();
    if (retrier.call(() -> mayBeVersionedSeaweedfs(prefix))) {
      collectLatestVersions(prefix, retrier, objects);
    }
    return objects;
  }

  private boolean mayBeVersionedSeaweedfs(String prefix) {
    if (!sendProbe(prefix).firstMatchingHeader("Server").orElse("").startsWith("SeaweedFS")) {
      return false;
    }
    try {
      return translateFailures(
                  "GetBucketVersioning",
                  "",
                  () ->
                      client.getBucketVersioning(request ->
                          request.bucket(bucket).overrideConfiguration(createOverrides(0))))
              .status()
          != null;
    } catch (StoreException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
      return true; // A credential for one prefix is denied this, but may list that prefix's
      // versions.
    }
  }

  /** Lists each directory separately, because SeaweedFS pages across them in the wrong order. */
  private void collectLatestVersions(
      String directory, StoreRetrier retrier, List<ObjectSummary> objects) {
    var request =
        ListObjectVersionsRequest.builder()
            .bucket(bucket)
            .prefix(toAbsoluteKey(directory))
            .delimiter("/")
            .overrideConfiguration(createOverrides(0));
    ListObjectVersionsResponse page;
    do {
      page =
          retrier.call(() ->
              send(
                  "ListObjectVersions",
                  directory,
                  () -> client.listObjectVersions(request.build())));
      for (ObjectVersion version : page.versions()) {
        if (version.isLatest()) {
          objects.add(
              new ObjectSummary(
                  toRelativeKey(version.key()),
                  version.size(),
                  version.eTag(),
                  version.lastModified()));
        }
      }
      for (CommonPrefix child : page.commonPrefixes()) {
        collectLatestVersions(toRelativeKey(child.prefix()), retrier, objects);
      }
      request.keyMarker(page.nextKeyMarker()).versionIdMarker(page.nextVersionIdMarker());
    } while (page.isTruncated());
  }

  /** Returns the headers of a minimal list request. */
  private SdkHttpResponse sendProbe(String prefix) {
    return send("LIST", prefix, () -> client.listObjectsV2(createList(prefix).maxKeys(1).build()))
        .sdkHttpResponse();
  }

  private ObjectSummary toSummary(S3Object object) {
    return new ObjectSummary(
        toRelativeKey(object.key()), object.size(), object.eTag(), object.lastModified());
  }

  @Override
  public Instant getStoreTime() {
    return sendProbe("")
        .firstMatchingHeader("Date")
        .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .orElseThrow(() -> new StoreException(Kind.REJECTED, location + " sends no Date header"));
  }

  @Override
  public String createUpload(String key) {
    return send(
            "CreateMultipartUpload",
            key,
            () ->
                client.createMultipartUpload(request ->
                    request
                        .bucket(bucket)
                        .key(toAbsoluteKey(key))
                        .overrideConfiguration(createOverrides(0))))
        .uploadId();
  }

  @Override
  public String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(bucket)
            .key(toAbsoluteKey(key))
            .uploadId(uploadId)
            .partNumber(partNumber)
            .contentMD5(computeContentMd5(content, length))
            .build();
    return send("UploadPart", key, () -> client.uploadPart(request, createBody(content, length)))
        .eTag();
  }

  @Override
  public void completeUpload(String key, String uploadId, List<String> partEtags) {
    List<CompletedPart> parts =
        IntStream.range(0, partEtags.size())
            .mapToObj(i -> CompletedPart.builder().partNumber(i + 1).eTag(partEtags.get(i)).build())
            .toList();
    sendWrite(
        "CompleteMultipartUpload",
        key,
        () ->
            client.completeMultipartUpload(request ->
                request
                    .bucket(bucket)
                    .key(toAbsoluteKey(key))
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts))));
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    sendDelete(
        key,
        () ->
            client.abortMultipartUpload(request ->
                request
                    .bucket(bucket)
                    .key(toAbsoluteKey(key))
                    .uploadId(uploadId)
                    .overrideConfiguration(createOverrides(0))));
  }

  /** Filters on the client, because MinIO returns nothing for a directory prefix. */
  @Override
  public List<PendingUpload> listUploads(String prefix) {
    ListMultipartUploadsRequest request =
        ListMultipartUploadsRequest.builder()
            .bucket(bucket)
            .overrideConfiguration(createOverrides(0))
            .build();
    return translateFailures(
        "ListMultipartUploads",
        prefix,
        () ->
            client.listMultipartUploadsPaginator(request).stream()
                .map(S3Replies::checkResult)
                .flatMap(page -> page.uploads().stream())
                .filter(upload -> upload.key().startsWith(toAbsoluteKey(prefix)))
                .map(upload ->
                    new PendingUpload(
                        toRelativeKey(upload.key()), upload.uploadId(), upload.initiated()))
                .toList());
  }

  @Override
  public void close() {
    client.close();
    credentials.close();
    if (rangeClient != null) {
      rangeClient.close();
    }
  }

  private GetObjectRequest.Builder createGet(String key, long bodyLength) {
    return GetObjectRequest.builder()
        .bucket(bucket)
        .key(toAbsoluteKey(key))
        .overrideConfiguration(
            createOverrides(bodyLength).toBuilder()
                .putHeader(S3Clients.NO_REPLICA_HEADER, "false")
                .build());
  }

  private ListObjectsV2Request.Builder createList(String prefix) {
    return ListObjectsV2Request.builder()
        .bucket(bucket)
        .prefix(toAbsoluteKey(prefix))
        .encodingType(EncodingType.URL)
        .overrideConfiguration(createOverrides(0));
  }

  private AwsRequestOverrideConfiguration createOverrides(long bodyLength) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(S3Clients.extendTimeout(requestTimeout, bodyLength).plus(checkTimeout))
        .build();
  }

  /** Object Lock requires Content-MD5, even if a signature covers the body. */
  private static String computeContentMd5(byte[] content, int length) {
    return FunctionalUtils.invokeSafely(
        () -> Md5Utils.md5AsBase64(new ByteArrayInputStream(content, 0, length)));
  }

  /** Wraps {@code content} without the copy that {@code RequestBody.fromBytes} makes. */
  private static RequestBody createBody(byte[] content, int length) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content, 0, length), length, "application/octet-stream");
  }

  private String toAbsoluteKey(String key) {
    return location.prefix() + key;
  }

  private String toRelativeKey(String absoluteKey) {
    return absoluteKey.substring(location.prefix().length());
  }

  private void sendDelete(String key, Supplier<S3Response> request) {
    try {
      send("DELETE", key, request);
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.NOT_FOUND) {
        throw failure;
      }
    }
  }

  /**
   * Sends a request that creates an object, and repeats it at once after {@code AccessDenied}.
   * MinIO returns that, and writes nothing, if a concurrent delete removes the key's emptied
   * directory.
   */
  private <T extends S3Response> T sendWrite(String operation, String key, Supplier<T> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return send(operation, key, request);
      } catch (StoreException failure) {
        if (attemptCount == MAX_DENIED_WRITE_COUNT || !S3Replies.isAccessDenied(failure)) {
          throw failure;
        }
      }
    }
  }

  private <T extends S3Response> T send(String operation, String key, Supplier<T> request) {
    return translateFailures(operation, key, () -> S3Replies.checkResult(request.get()));
  }

  private <T> T translateFailures(String operation, String key, Supplier<T> request) {
    // The first load of credentials must not count toward the request's timeout.
    var _ = credentials.getCredentials();
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException | IllegalStateException failure) {
      // The HTTP client throws IllegalStateException for a request that was aborted meanwhile.
      String message = operation + " " + location + key + " failed: " + failure.getMessage();
      credentials.recordFailure(failure);
      throw new StoreException(S3Replies.classifyFailure(failure), message, failure);
    }
  }
}
