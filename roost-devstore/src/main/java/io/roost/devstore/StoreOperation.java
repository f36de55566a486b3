package io.roost.devstore;

/** The classes by which requests are counted and rate-limited. */
public enum StoreOperation {
  /** GET or HEAD of an object, ranged or conditional ones included. */
  GET,
  /** Any GET or HEAD of a bucket. */
  LIST,
  /** PUT or POST, each step of a multipart upload included. */
  PUT,
  DELETE;

  public boolean isWrite() {
    return this == PUT || this == DELETE;
  }
}
