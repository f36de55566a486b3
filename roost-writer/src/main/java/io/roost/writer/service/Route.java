package io.roost.writer.service;

import io.roost.protocol.Right;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An endpoint and the query parameters that it accepts.
 *
 * @param rights the caller needs one of these on the segment. {@link SegmentRequest#checkRights}
 *     adds those of parameters, and the handler those of the body.
 * @param handler returns the fields of the response
 */
record Route(
    Kind kind,
    List<Right> rights,
    Function<SegmentRequest, Map<String, ?>> handler,
    List<String> parameterNames) {
  /** Selects the limit that admits a request. For an upload, its parameters decide. */
  enum Kind {
    UPLOAD,
    EVENTS,
    SMALL,
    OTHER
  }

  static Route ofLoad(
      Kind kind,
      List<Right> rights,
      Function<SegmentRequest, Map<String, ?>> handler,
      String... parameterNames) {
    return new Route(
        kind,
        rights,
        handler,
        Stream.concat(
                Stream.of(parameterNames),
                Stream.of("base", "start_version", "load_id", "override_policy", "source"))
            .toList());
  }
}
