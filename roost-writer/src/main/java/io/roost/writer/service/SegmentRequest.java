package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import io.roost.server.AccessToken;
import io.roost.server.QueryParameters;
import io.roost.storage.publish.LoadName;
import io.roost.writer.EventTimes;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A request whose segment name and parameter names are valid.
 *
 * @param resourceId the rest of the path after the route's fixed part, such as a load id
 * @param digest covers {@link #describeLoad} and the bytes that have been read from {@code body}
 * @param principal the token's name and rights when the request arrived
 * @param currentPrincipal follows the token file, and throws once the token is removed or the store
 *     id has changed. Thread-safe.
 * @param arrivalNanos when the event loop read the headers, as {@link System#nanoTime} returns it
 */
record SegmentRequest(
    Route route,
    String segment,
    String resourceId,
    HttpRequest head,
    QueryParameters parameters,
    InputStream body,
    MessageDigest digest,
    Caller caller,
    Principal principal,
    Supplier<Principal> currentPrincipal,
    long arrivalNanos) {
  private static final int MAX_SMALL_UPDATE_LENGTH = 16 << 10;
  static final int MAX_JSON_LENGTH = 384 << 10;
  static final int MAX_FORWARDED_LENGTH = 1 << 20;

  /** An event has 8 tokens. Without a limit, the tree of a body can take 25 times its length. */
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxTokenCount(10L * Ids.MAX_BATCH_SIZE).build())
              .build());

  private static final Pattern DRY_RUN_PARAMETER =
      Pattern.compile("(?<=[?&])dry_run=true&|[?&]dry_run=true$", Pattern.CASE_INSENSITIVE);

  /** Returns the text that identifies a load. A dry run has that of the load that it previews. */
  static String describeLoad(HttpRequest head) {
    return head.method() + " " + DRY_RUN_PARAMETER.matcher(head.uri()).replaceFirst("") + "\n";
  }

  /** Throws unless the token still exists, and allows the route and the parameters. */
  void checkRights() {
    // An addition with a base can create its segment, which could revive a deleted opt-out list.
    if (route.kind() == Route.Kind.UPLOAD && !isPlainAddition()) {
      checkRight(Right.WRITE);
    }
    Principal current = currentPrincipal.get();
    if (route.rights().stream().noneMatch(right -> current.hasRight(right, segment))) {
      checkRight(route.rights().getFirst());
    }
    // The store records the start version of a load id.
    if (parameters.getOptional("load_id") != null) {
      checkRight(Right.ADD);
    }
    // A preview has samples of the segment's ids.
    if (getFlag("dry_run")) {
      checkRight(Right.READ);
    }
    if (getFlag("override_policy")) {
      checkRight(Right.ADMIN);
    }
  }

  /** Completes {@link #checkRights} for a forwardable request whose body is {@code content}. */
  void checkBodyRights(byte[] content) {
    if (route.kind() == Route.Kind.EVENTS
        && !currentPrincipal.get().hasRight(Right.WRITE, segment)) {
      var _ = withBody(new ByteArrayInputStream(content)).readEvents();
    }
  }

  /** Throws {@code permission_denied} for a removal unless the token allows it. */
  EventsBody readEvents() {
    var events = new EventsBody(readJsonBody(EventsBody.MAX_LENGTH));
    if (events.hasRemoval()) {
      checkRight(Right.WRITE);
    }
    return events;
  }

  void checkRight(Right right) {
    currentPrincipal.get().checkRight(right, segment);
  }

  LoadName createLoadName(String loadId) {
    return new LoadName(loadId, principal.getName(), computeTokenHash());
  }

  /** See {@link LoadName#tokenHash}. */
  String computeTokenHash() {
    boolean isNamedWriter =
        !principal.getName().isEmpty() && principal.hasRight(Right.WRITE, segment);
    return isNamedWriter ? "" : AccessToken.computeShortHash(head);
  }

  /** Returns {@code count}, or -1 for a token that may only add, to which it reveals members. */
  long discloseCount(long count) {
    return principal.hasRight(Right.READ, segment) || principal.hasRight(Right.WRITE, segment)
        ? count
        : -1;
  }

  /** Returns whether the request needs little memory while it waits. */
  boolean isSmall() {
    return switch (route.kind()) {
      case SMALL -> true;
      case UPLOAD, EVENTS -> isQueuedUpdate(MAX_SMALL_UPDATE_LENGTH);
      case OTHER -> false;
    };
  }

  boolean isForwardable() {
    return isQueuedUpdate(MAX_FORWARDED_LENGTH);
  }

  /** Returns whether the request may share a version, and has at most {@code maxLength} bytes. */
  private boolean isQueuedUpdate(int maxLength) {
    boolean isUpdate =
        route.kind() == Route.Kind.UPLOAD
            && (getMode().equals("add") || getMode().equals("remove"))
            && parameters.getOptional("base") == null
            && !getFlag("dry_run");
    return (isUpdate || route.kind() == Route.Kind.EVENTS)
        && HttpUtil.getContentLength(head, Long.MAX_VALUE) <= maxLength;
  }

  /** Returns the request with a copy of its body, which {@code digest} covers already. */
  SegmentRequest withBody(InputStream content) {
    return new SegmentRequest(
        route,
        segment,
        resourceId,
        head,
        parameters,
        content,
        digest,
        caller,
        principal,
        currentPrincipal,
        arrivalNanos);
  }

  @Nullable Instant getAsOf() {
    String text = parameters.getOptional("as_of");
    return text == null ? null : EventTimes.parseTime("as_of", text);
  }

  /** Returns whether the load is an addition that never conflicts. */
  boolean isPlainAddition() {
    return getMode().equals("add") && parameters.getOptional("base") == null;
  }

  String getMode() {
    return Objects.requireNonNullElse(parameters.getOptional("mode"), "replace");
  }

  @Nullable Long getCount(String name) {
    String text = parameters.getOptional(name);
    return text == null ? null : Arguments.parseDecimal(name, text, 0, Long.MAX_VALUE);
  }

  boolean getFlag(String name) {
    String text = parameters.getOptional(name);
    if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw Arguments.createError(
          name + " must be true or false, got " + Arguments.quoteValue(text));
    }
    return Boolean.parseBoolean(text);
  }

  JsonNode readJsonBody(int maxLength) {
    try {
      return JSON.readTree(readBody(maxLength));
    } catch (StreamConstraintsException failure) {
      throw Arguments.createError(
          "The body's JSON is too large: "
              + failure.getOriginalMessage()
              + (route.kind() == Route.Kind.EVENTS
                  ? ". Send at most " + Ids.MAX_BATCH_SIZE + " events"
                  : ""));
    } catch (JacksonException failure) {
      throw Arguments.createError("The body is not valid JSON: " + failure.getOriginalMessage());
    }
  }

  byte[] readBody(int maxLength) {
    byte[] content = SpooledBody.readBytes(body, maxLength + 1);
    checkRights(); // The caller decides how long its body takes.
    if (content.length > maxLength) {
      throw Arguments.createError("The body has more than " + maxLength + " bytes");
    }
    return content;
  }

  /** Fails with {@code message} unless the body is blank or an empty JSON object. */
  void checkEmptyBody(String message) {
    String content = new String(readBody(MAX_JSON_LENGTH), UTF_8).strip();
    if (!content.isEmpty() && !content.equals("{}")) {
      throw Arguments.createError(message);
    }
  }
}
