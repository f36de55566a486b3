package io.roost.writer.input;

import java.util.List;

/**
 * The header row of a text part.
 *
 * @param isConfirmed whether an option or a name such as {@code user_id} shows that it is no data
 */
record Header(List<String> fields, long lineNumber, boolean isConfirmed) {
  static final String AMBIGUOUS_REPEAT =
      "the row could be data or a repeated header; remove repeated headers or, if it is data, pass"
          + " --no-header and skip the header with --skip-lines N";

  Header {
    fields = List.copyOf(fields);
  }
}
