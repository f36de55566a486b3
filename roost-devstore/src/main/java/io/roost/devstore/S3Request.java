package io.roost.devstore;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The head of a path-style request.
 *
 * @param key empty for a request to the bucket
 * @param client the access key id, or {@code anonymous}
 */
record S3Request(
    HttpRequest http,
    String bucket,
    String key,
    Map<String, List<String>> parameters,
    String client) {
  private static final Pattern BUCKET_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,254}");
  private static final int MAX_KEY_LENGTH = 1024;
  private static final String CREDENTIAL_FIELD = "Credential=";

  static S3Request parse(HttpRequest http) {
    String path;
    Map<String, List<String>> parameters;
    try {
      QueryStringDecoder target = new QueryStringDecoder(http.uri());
      path = target.path();
      parameters = target.parameters();
    } catch (IllegalArgumentException _) {
      throw new S3Exception(400, "InvalidURI", "The URI has an invalid percent-encoding.");
    }
    String[] components = path.split("/", 3);
    if (components.length < 2
        || !components[0].isEmpty()
        || !BUCKET_NAME.matcher(components[1]).matches()) {
      throw new S3Exception(400, "InvalidBucketName", "The path must be /BUCKET[/KEY].");
    }
    String key = components.length == 3 ? components[2] : "";
    if (key.length() > MAX_KEY_LENGTH) {
      throw new S3Exception(
          400, "KeyTooLongError", "The key length " + key.length() + " exceeds " + MAX_KEY_LENGTH);
    }
    // Listings use U+FFFF as the upper bound of a prefix.
    if (key.indexOf(Character.MAX_VALUE) >= 0) {
      throw new S3Exception(400, "InvalidArgument", "The key contains U+FFFF.");
    }
    String authorization = http.headers().get("Authorization", "");
    int start = authorization.indexOf(CREDENTIAL_FIELD);
    int end = start < 0 ? -1 : authorization.indexOf('/', start);
    String client =
        end < 0 ? "anonymous" : authorization.substring(start + CREDENTIAL_FIELD.length(), end);
    return new S3Request(http, components[1], key, parameters, client);
  }

  String getMethod() {
    return http.method().name();
  }

  HttpHeaders getHeaders() {
    return http.headers();
  }

  /** Returns {@code BUCKET/KEY}. */
  String getPath() {
    return bucket + "/" + key;
  }

  StoreOperation getOperation() {
    return switch (getMethod()) {
      case "GET", "HEAD" -> key.isEmpty() ? StoreOperation.LIST : StoreOperation.GET;
      case "DELETE" -> StoreOperation.DELETE;
      default -> StoreOperation.PUT;
    };
  }

  /** Returns the key, or the prefix of a listing. */
  String getKeyOrPrefix() {
    return key.isEmpty() ? getParameter("prefix") : key;
  }

  /** Returns at most the first {@code depth} directories of the key, each with its slash. */
  String getDirectories(int depth) {
    String target = getKeyOrPrefix();
    int end = 0;
    for (int i = 0; i < depth; i++) {
      end = Math.max(end, target.indexOf('/', end) + 1);
    }
    return target.substring(0, end);
  }

  boolean hasParameter(String name) {
    return parameters.containsKey(name);
  }

  /** Returns a query parameter, or "" if it is absent. */
  String getParameter(String name) {
    List<String> values = parameters.get(name);
    return values == null ? "" : values.getFirst();
  }

  boolean isConditional() {
    return getHeaders().contains("If-Match") || getHeaders().contains("If-None-Match");
  }

  /** Returns whether the header {@code name} is {@code *} or the ETag of {@code object}. */
  boolean matchesEtag(String name, Blob object) {
    String value = getHeaders().get(name, "");
    return value.equals("*") || value.replace("\"", "").equals(object.etag());
  }
}
