package io.roost.devstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;

/** A response whose body is either text or ranges of open files. */
final class S3Response {
  /** A non-empty part of the body. The open file outlives a deletion of its object. */
  record FileRange(FileChannel file, long offset, long length) {}

  final int status;
  final HttpHeaders headers = new DefaultHttpHeaders();
  final byte[] text;
  final List<FileRange> fileRanges = new ArrayList<>(1);

  S3Response(int status) {
    this(status, "");
  }

  private S3Response(int status, String text) {
    this.status = status;
    this.text = text.getBytes(UTF_8);
    headers.set("Content-Length", this.text.length);
  }

  static S3Response ofText(int status, String contentType, String text) {
    return new S3Response(status, text).setHeader("Content-Type", contentType);
  }

  static S3Response ofXml(int status, XmlDocument document) {
    return ofText(status, "application/xml", document.toString());
  }

  static String quoteEtag(String etag) {
    return '"' + etag + '"';
  }

  S3Response setHeader(String name, Object value) {
    headers.set(name, value);
    return this;
  }

  S3Response setEtag(Blob blob) {
    return setHeader("ETag", quoteEtag(blob.etag()));
  }

  long getFileBodyLength() {
    return fileRanges.stream().mapToLong(FileRange::length).sum();
  }

  void closeFiles() {
    try {
      for (FileRange range : fileRanges) {
        range.file().close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
