package io.roost.protocol;

/** Identifies this release. */
public final class Release {
  /** The source of the number. tools/sync-release-number copies it to the packages' metadata. */
  public static final String NUMBER = "0.7.0";

  private Release() {}
}
