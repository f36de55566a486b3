package io.roost.devstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Handles PUT, POST and DELETE in two blocking steps, so that a fault can delay the second. */
final class WriteHandler {
  private static final int MAX_PART_NUMBER = 10_000;
  private static final int MAX_PART_LIST_LENGTH = 4 << 20;

  /** A request whose body has been received, but which has had no visible effect yet. */
  interface PreparedWrite {
    S3Response apply() throws IOException;
  }

  private final BlobStore blobs;
  private final ObjectRepository repository;

  WriteHandler(BlobStore blobs, ObjectRepository repository) {
    this.blobs = blobs;
    this.repository = repository;
  }

  PreparedWrite prepareWrite(S3Request request, InputStream body) throws IOException {
    InputStream content = VerifyingInputStream.openContent(request.getHeaders(), body);
    String path = request.getPath();
    String uploadId = request.getParameter("uploadId");
    String route = request.getMethod() + " " + getResourceType(request);
    return switch (route) {
      case "PUT bucket" -> () -> new S3Response(200); // Every bucket exists implicitly.
      case "PUT object" -> preparePut(request, content);
      case "PUT upload" -> {
        String text = request.getParameter("partNumber");
        int partNumber = (int) Arguments.parseDecimal("partNumber", text, 1, MAX_PART_NUMBER);
        Blob staged = repository.stagePart(uploadId, partNumber, content);
        yield () -> {
          repository.commitPart(path, uploadId, staged);
          return new S3Response(200).setEtag(staged);
        };
      }
      case "POST uploads" ->
          () ->
              createResult(
                  "InitiateMultipartUploadResult",
                  request,
                  "UploadId",
                  repository.createUpload(path));
      case "POST upload" -> {
        SortedMap<Integer, String> partEtags =
            parsePartList(new String(content.readNBytes(MAX_PART_LIST_LENGTH), UTF_8));
        yield () -> {
          String etag =
              repository.completeUpload(
                  path, uploadId, partEtags, current -> checkPreconditions(request, current));
          return createResult(
              "CompleteMultipartUploadResult", request, "ETag", S3Response.quoteEtag(etag));
        };
      }
      case "DELETE upload" ->
          () -> {
            repository.abortUpload(path, uploadId);
            return new S3Response(204);
          };
      case "DELETE object" ->
          () -> {
            repository.deleteObject(path);
            return new S3Response(204);
          };
      default -> throw new S3Exception(501, "NotImplemented", route + " is not supported.");
    };
  }

  private static String getResourceType(S3Request request) {
    if (request.key().isEmpty()) {
      return "bucket";
    }
    if (request.getHeaders().contains("x-amz-copy-source")) {
      return "copy";
    }
    if (request.hasParameter("uploads")) {
      return "uploads";
    }
    return request.hasParameter("uploadId") ? "upload" : "object";
  }

  private PreparedWrite preparePut(S3Request request, InputStream content) throws IOException {
    Blob staged = blobs.stageContent(request.getPath(), content);
    return () -> {
      repository.commitObject(staged, current -> checkPreconditions(request, current));
      return new S3Response(200).setEtag(staged);
    };
  }

  private static void checkPreconditions(S3Request request, @Nullable Blob current) {
    if (request.getHeaders().contains("If-Match")) {
      if (current == null) {
        throw S3Exception.noSuchKey();
      }
      if (!request.matchesEtag("If-Match", current)) {
        throw S3Exception.preconditionFailed("If-Match");
      }
    }
    if (current != null && request.matchesEtag("If-None-Match", current)) {
      throw S3Exception.preconditionFailed("If-None-Match");
    }
  }

  /** Returns the ETags by part number from the body of CompleteMultipartUpload. */
  static SortedMap<Integer, String> parsePartList(String body) {
    if (body.contains("<!DOCTYPE")) {
      throw new S3Exception(400, "MalformedXML", "The part list must not have a DOCTYPE.");
    }
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    SortedMap<Integer, String> partEtags = new TreeMap<>();
    String numberText = "";
    String etag = "";
    try {
      XMLStreamReader xml = factory.createXMLStreamReader(new StringReader(body));
      while (xml.hasNext()) {
        xml.next();
        if (xml.isStartElement() && xml.getLocalName().equals("PartNumber")) {
          numberText = xml.getElementText();
        } else if (xml.isStartElement() && xml.getLocalName().equals("ETag")) {
          etag = xml.getElementText().replace("\"", "");
        } else if (xml.isEndElement() && xml.getLocalName().equals("Part")) {
          int number = (int) Arguments.parseDecimal("PartNumber", numberText, 1, MAX_PART_NUMBER);
          if (!partEtags.isEmpty() && number <= partEtags.lastKey()) {
            throw new S3Exception(400, "InvalidPartOrder", "Part " + number + " is out of order.");
          }
          partEtags.put(number, etag);
        }
      }
    } catch (XMLStreamException _) {
      throw new S3Exception(400, "MalformedXML", "The part list is not well-formed XML.");
    }
    if (partEtags.isEmpty()) {
      throw new S3Exception(400, "MalformedXML", "The part list is empty.");
    }
    return partEtags;
  }

  private static S3Response createResult(
      String rootName, S3Request request, String name, String value) {
    return S3Response.ofXml(
        200,
        new XmlDocument(rootName)
            .add("Bucket", request.bucket())
            .add("Key", request.key())
            .add(name, value));
  }
}
