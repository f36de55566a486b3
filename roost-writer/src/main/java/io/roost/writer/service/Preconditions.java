package io.roost.writer.service;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.GeneratedLoadIds;
import io.roost.storage.publish.LoadName;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Makes a write state what only its caller knows: whether it is new, and which versions it may
 * undo. Blocking and thread-safe.
 *
 * <p>Invariant: all copies of an accepted request without an event time have the same load id, and
 * unless they only add, the same start version, whenever and wherever they arrive. An error offers
 * no version or revision, because a delayed response would hand out one that follows the caller's
 * decision.
 */
final class Preconditions {
  private final Publisher publisher;
  private final MetadataReader metadata;

  Preconditions(Publisher publisher, MetadataReader metadata) {
    this.publisher = publisher;
    this.metadata = metadata;
  }

  /**
   * Returns {@code options}, with start version 0 if the load may only create its segment. If it
   * may repeat the creation, only its body can tell, and {@link #resolveLoadId} completes the
   * check.
   *
   * @param isReplacement whether the load is a replacement or a freeze
   * @throws RoostException {@code precondition_required}
   */
  LoadOptions checkLoad(SegmentRequest request, LoadOptions options, boolean isReplacement) {
    Long base = options.baseVersion();
    if (options.startVersion() != null || (base != null && base > 0)) {
      return options;
    }
    // A dry run needs no start version, even where its load id would need one.
    if (request.getFlag("dry_run")) {
      return options.hasStartRecord() && base == null
          ? options.withStartVersion(publisher.readVersion(request.segment()))
          : options;
    }
    // The event time orders the load, and a second copy changes nothing.
    if (request.getAsOf() != null && base == null) {
      return options;
    }
    // Base 0 fits every tombstone. The store keeps the start version of a load id's first attempt.
    if (options.loadId() != null && (base != null || request.isPlainAddition())) {
      return options;
    }
    if (request.isPlainAddition()) {
      throw createError(
          "An addition needs a load_id or a start_version. Repeat this request with a load_id that no other load has used, and keep it in retries. Or: "
              + describeVersionRequests(request));
    }
    if (base == null && !isReplacement) {
      throw createError("This load needs a start_version. " + describeVersionRequests(request));
    }
    Pointer pointer = publisher.readPointer(request.segment());
    if (options.loadId() == null && mayRepeatCreation(pointer, options)) {
      return options;
    }
    checkCreation(request, options, pointer);
    return options.withStartVersion(0L);
  }

  /**
   * Returns {@code options} with a load id. Call it after {@link #checkLoad}, and if they have no
   * load id, after the body has been read.
   */
  LoadOptions resolveLoadId(SegmentRequest request, LoadOptions options) {
    Long base = options.baseVersion();
    boolean hasOnlyEventTime =
        request.getAsOf() != null && options.startVersion() == null && base == null;
    if (options.loadId() != null || hasOnlyEventTime) {
      return options;
    }
    if (options.startVersion() != null || (base != null && base > 0)) {
      return deriveLoadId(request, options);
    }
    if (request.getFlag("dry_run")) {
      return options;
    }
    LoadOptions creation = deriveLoadId(request, options.withStartVersion(0L));
    checkCreation(request, creation, publisher.readPointer(request.segment()));
    return creation;
  }

  private static LoadOptions deriveLoadId(SegmentRequest request, LoadOptions options) {
    // The digest covers the start version, which tells the two additions of add, remove, add apart.
    ByteBuffer digest = ByteBuffer.wrap(request.digest().digest());
    String uuid = new UUID(digest.getLong(), digest.getLong()).toString();
    return options.withLoadId(GeneratedLoadIds.formatId(uuid, options));
  }

  /** Returns the policy revision that {@code request} replaces. */
  static long getPolicyRevision(SegmentRequest request) {
    Long revision = request.getCount("revision");
    if (revision == null) {
      throw createError(
          "A policy change needs the revision that it replaces. "
              + describeRequests(request, "policy", "revision", "revision"));
    }
    return revision;
  }

  /** Returns whether a request like this one, without a load id, published the first version. */
  private boolean mayRepeatCreation(Pointer pointer, LoadOptions options) {
    return pointer.getVersion() > 0
        && MetadataReader.ignoreCorruption(
                () -> metadata.readRecordOrLost(pointer, pointer.gaps().getSuccessor(0)))
            .map(first ->
                first.isReconstructed()
                    || (first.source().equals(options.source())
                        && GeneratedLoadIds.findStartVersion(first.loadId()).isPresent()))
            .orElse(true);
  }

  /** Fails before the store records start version 0 for the load id, which a retry will reuse. */
  private void checkCreation(SegmentRequest request, LoadOptions options, Pointer pointer) {
    LoadName name = options.getLoadName();
    boolean hasConflictingBase = options.baseVersion() != null && pointer.getData() != null;
    if (pointer.getVersion() > 0
        && !hasConflictingBase
        && (name == null || publisher.findLoad(pointer, name).isEmpty())) {
      throw createError(
          "Segment %s already has versions, so this load needs a start_version. %s"
              .formatted(request.segment(), describeVersionRequests(request)));
    }
  }

  private static String describeVersionRequests(SegmentRequest request) {
    return describeRequests(request, "version", "version", "start_version");
  }

  private static String describeRequests(
      SegmentRequest request, String resource, String field, String parameter) {
    return "First send GET /v1/segments/%s/%s, and then this %s with %s=N, where N is the response's \"%s\". Keep N in retries."
        .formatted(request.segment(), resource, request.head().method(), parameter, field);
  }

  private static RoostException createError(String message) {
    return new RoostException(ErrorCode.PRECONDITION_REQUIRED, message);
  }
}
