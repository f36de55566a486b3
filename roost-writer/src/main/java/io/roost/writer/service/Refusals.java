package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.publish.FutureVersionException;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.util.HexFormat;
import java.util.function.Function;

/**
 * Makes a request's refusal hold for its copies at other writers. Blocking and thread-safe.
 *
 * <p>A refusal needs a record if its cause can end, or if a copy may have passed the check earlier.
 * {@link Publisher} records those of its guards, by content. An error in the body needs none,
 * because every copy has the same bytes, and a corrected file may reuse the load id.
 */
final class Refusals {
  private final Publisher publisher;

  Refusals(Publisher publisher) {
    this.publisher = publisher;
  }

  /**
   * Runs {@code load} with options that identify the request.
   *
   * @param query a freeze's expression, or empty
   */
  <T> T runLoad(
      SegmentRequest request, String query, LoadOptions options, Function<LoadOptions, T> load) {
    String text = SegmentRequest.describeLoad(request.head()) + query;
    LoadOptions identified =
        options.withRequestKey(
            HexFormat.of()
                .formatHex(BodyDigests.createDigest("SHA-256").digest(text.getBytes(UTF_8))));
    try {
      return load.apply(identified);
    } catch (RoostException failure) {
      if (request.getFlag("dry_run") || !needsRecord(request, failure, !query.isEmpty())) {
        throw failure;
      }
      var winner = publisher.refuseLoad(request.segment(), identified, failure);
      // Only a repeat compares its content with the winner's, and an upload can be read only once.
      if (request.route().kind() != Route.Kind.UPLOAD) {
        return load.apply(identified);
      }
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "another attempt of load id %s has published version %d; repeat this request"
              .formatted(options.loadId(), winner.version()),
          failure);
    }
  }

  private static boolean needsRecord(
      SegmentRequest request, RoostException failure, boolean isFreeze) {
    return switch (failure.getCode()) {
      // A redelivery has the same parameters and must work once the segment exists.
      case SEGMENT_NOT_FOUND ->
          !request.isPlainAddition() || request.getCount("start_version") != null;
      case VERSION_NOT_FOUND, VERSION_EXPIRED -> true;
      // A copy may compute other ids from later versions of the operands.
      case GUARD_REFUSED -> isFreeze;
      default -> failure instanceof FutureVersionException;
    };
  }
}
