package io.roost.devstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Answers GET and HEAD requests for objects and listings. */
final class ReadHandler {
  private static final int MAX_KEYS = 1000;

  /** Keeps the token of an empty first page from being empty. */
  private static final String TOKEN_PREFIX = "after:";

  private final BlobStore blobs;
  private final ObjectRepository repository;
  private final FaultInjector injector;

  ReadHandler(BlobStore blobs, ObjectRepository repository, FaultInjector injector) {
    this.injector = injector;
    this.blobs = blobs;
    this.repository = repository;
  }

  S3Response handleRead(S3Request request) throws IOException {
    if (request.hasParameter("uploadId")) {
      throw new S3Exception(501, "NotImplemented", "ListParts is not supported.");
    }
    if (!request.key().isEmpty()) {
      return getObject(request);
    }
    if (request.hasParameter("location")) {
      return S3Response.ofXml(200, new XmlDocument("LocationConstraint"));
    }
    return request.hasParameter("uploads") ? listUploads(request) : listObjects(request);
  }

  private S3Response getObject(S3Request request) throws IOException {
    while (true) {
      Blob object = blobs.findBlob(request.getPath());
      if (object == null) {
        throw S3Exception.noSuchKey();
      }
      try {
        return createResponse(request, object);
      } catch (NoSuchFileException failure) {
        // Expected only if the object was replaced or deleted after the lookup.
        if (blobs.isCurrent(object)) {
          throw failure;
        }
      }
    }
  }

  private S3Response createResponse(S3Request request, Blob object) throws IOException {
    if (request.getHeaders().contains("If-Match") && !request.matchesEtag("If-Match", object)) {
      throw S3Exception.preconditionFailed("If-Match");
    }
    if (request.matchesEtag("If-None-Match", object)) {
      return new S3Response(304).setEtag(object);
    }
    Optional<ByteRange> requested =
        ByteRange.parse(request.getHeaders().get("Range", ""), object.length());
    ByteRange range = requested.orElse(new ByteRange(0, object.length()));
    S3Response response =
        new S3Response(requested.isPresent() ? 206 : 200)
            .setEtag(object)
            .setHeader("Last-Modified", ResponseWriter.formatDate(object.modifiedMillis()))
            .setHeader("Content-Type", "application/octet-stream")
            .setHeader("Content-Length", range.getLength());
    if (requested.isPresent()) {
      response.setHeader(
          "Content-Range",
          "bytes " + range.start() + "-" + (range.end() - 1) + "/" + object.length());
    }
    if (request.getMethod().equals("GET")) {
      try {
        openContent(object, range, response);
      } catch (IOException failure) {
        response.closeFiles();
        throw failure;
      }
    }
    return response;
  }

  private void openContent(Blob object, ByteRange range, S3Response response) throws IOException {
    long partStart = 0;
    for (Blob part : repository.getContentBlobs(object)) {
      long start = Math.max(range.start(), partStart);
      long end = Math.min(range.end(), partStart + part.length());
      if (start < end) {
        response.fileRanges.add(
            new S3Response.FileRange(
                FileChannel.open(part.file()), start - partStart, end - start));
      }
      partStart += part.length();
    }
    if (partStart != object.length()) {
      throw new NoSuchFileException("a part of " + object.key());
    }
  }

  /** Serves both versions of ListObjects. A continuation token holds the last name returned. */
  private S3Response listObjects(S3Request request) {
    String bucketPath = request.getPath();
    String prefix = request.getParameter("prefix");
    String delimiter = request.getParameter("delimiter");
    boolean isVersion2 = request.hasParameter("list-type");
    String lastName =
        request.hasParameter("continuation-token")
            ? request.getParameter("continuation-token").replaceFirst(TOKEN_PREFIX, "")
            : request.getParameter(isVersion2 ? "start-after" : "marker");
    long maxKeys = MAX_KEYS;
    if (request.hasParameter("max-keys")) {
      String text = request.getParameter("max-keys");
      maxKeys = Math.min(MAX_KEYS, Arguments.parseDecimal("max-keys", text, 0, Integer.MAX_VALUE));
    }
    XmlDocument xml = new XmlDocument("ListBucketResult").add("Name", request.bucket());
    UnaryOperator<String> encoder = UnaryOperator.identity();
    if (request.getParameter("encoding-type").equals("url")) {
      xml.add("EncodingType", "url");
      encoder = name -> URLEncoder.encode(name, UTF_8);
    }
    xml.add("Prefix", encoder.apply(prefix)).add("MaxKeys", maxKeys);

    NavigableMap<String, Blob> objects = blobs.getBlobs(bucketPath + prefix);
    Map.Entry<String, Blob> entry = objects.higherEntry(bucketPath + lastName);
    long pageLength = maxKeys;
    boolean endsEarly = false;
    if (isVersion2 && injector.getSettings().returnsShortPages()) {
      long availableCount =
          Stream.iterate(entry, Objects::nonNull, next -> objects.higherEntry(next.getKey()))
              .limit(maxKeys)
              .count();
      pageLength = ThreadLocalRandom.current().nextLong(availableCount + 1);
      endsEarly = pageLength > 0 && ThreadLocalRandom.current().nextBoolean();
    }
    int keyCount = 0;
    while (entry != null && keyCount < pageLength) {
      Blob object = entry.getValue();
      String name = object.key().substring(bucketPath.length());
      int delimiterIndex = delimiter.isEmpty() ? -1 : name.indexOf(delimiter, prefix.length());
      if (delimiterIndex < 0) {
        xml.open("Contents")
            .add("Key", encoder.apply(name))
            .add("LastModified", Instant.ofEpochMilli(object.modifiedMillis()))
            .add("ETag", S3Response.quoteEtag(object.etag()))
            .add("Size", object.length())
            .close("Contents");
        keyCount++;
        entry = objects.higherEntry(object.key());
      } else {
        name = name.substring(0, delimiterIndex + delimiter.length());
        if (!name.equals(lastName)) {
          xml.open("CommonPrefixes").add("Prefix", encoder.apply(name)).close("CommonPrefixes");
          keyCount++;
        }
        entry = objects.higherEntry(bucketPath + name + Character.MAX_VALUE);
      }
      lastName = name;
    }
    boolean isTruncated = entry != null && maxKeys > 0 && !endsEarly;
    if (isTruncated && isVersion2) {
      xml.add("NextContinuationToken", TOKEN_PREFIX + lastName);
    } else if (isTruncated) {
      xml.add("NextMarker", encoder.apply(lastName));
    }
    return S3Response.ofXml(200, xml.add("KeyCount", keyCount).add("IsTruncated", isTruncated));
  }

  private S3Response listUploads(S3Request request) {
    String bucketPath = request.getPath();
    XmlDocument xml =
        new XmlDocument("ListMultipartUploadsResult")
            .add("Bucket", request.bucket())
            .add("IsTruncated", false);
    for (var upload : repository.listUploads(bucketPath + request.getParameter("prefix"))) {
      xml.open("Upload")
          .add("Key", upload.path().substring(bucketPath.length()))
          .add("UploadId", upload.uploadId())
          .add("Initiated", Instant.ofEpochMilli(upload.initiatedMillis()))
          .close("Upload");
    }
    return S3Response.ofXml(200, xml);
  }
}
