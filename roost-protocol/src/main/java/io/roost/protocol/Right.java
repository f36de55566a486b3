package io.roost.protocol;

import java.util.Locale;

/** What a token may do with a segment. docs/security.md lists the requests of each right. */
public enum Right {
  READ,
  /** Add ids. {@link #WRITE} includes it. */
  ADD,
  WRITE,
  /** Change or override the policy. */
  ADMIN;

  /** Returns the name of the right's field in a token file. */
  public String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
