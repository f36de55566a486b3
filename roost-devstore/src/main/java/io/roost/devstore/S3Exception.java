package io.roost.devstore;

/** An error response with S3's status and code. */
final class S3Exception extends RuntimeException {
  private final int status;
  private final String code;

  S3Exception(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  static S3Exception preconditionFailed(String header) {
    return new S3Exception(
        412, "PreconditionFailed", "The " + header + " condition does not hold.");
  }

  static S3Exception noSuchKey() {
    return new S3Exception(404, "NoSuchKey", "The key does not exist.");
  }

  S3Response toResponse() {
    return S3Response.ofXml(
        status,
        new XmlDocument("Error").add("Code", code).add("Message", String.valueOf(getMessage())));
  }
}
