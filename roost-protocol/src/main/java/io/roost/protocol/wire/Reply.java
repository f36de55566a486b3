package io.roost.protocol.wire;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The decoded answer to a {@link Query}, with the versions that it was computed from. */
public final class Reply<T> implements ReplyVersions {
  private final long[] versions;
  private final byte[] layouts;
  private final long @Nullable [] objectIds;
  private final T value;

  /** Creates a reply without object ids that owns both arrays. */
  public Reply(long[] versions, byte[] layouts, T value) {
    this(versions, layouts, null, value);
  }

  Reply(long[] versions, byte[] layouts, long @Nullable [] objectIds, T value) {
    this.versions = versions;
    this.layouts = layouts;
    this.objectIds = objectIds;
    this.value = value;
  }

  public T getValue() {
    return value;
  }

  @Override
  public int getSegmentCount() {
    return versions.length;
  }

  @Override
  public long getVersionNumber(int segmentIndex) {
    return versions[segmentIndex];
  }

  @Override
  public int getLayout(int segmentIndex) {
    return layouts[segmentIndex];
  }

  @Override
  public boolean hasObjectIds() {
    return objectIds != null;
  }

  @Override
  public long getObjectId(int segmentIndex) {
    return requireNonNull(objectIds, "the reply has no object ids")[segmentIndex];
  }
}
