package io.roost.protocol.wire;

import io.roost.protocol.TaggedVersion;
import org.jspecify.annotations.Nullable;

/** The decoded answer to a {@link Query}, with the versions that it was computed from. */
public final class Reply<T> implements ReplyVersions {
  private final long[] versions;
  private final byte[] layouts;
  private final long @Nullable [] tags;
  private final T value;

  /** Creates a reply without tags that owns both arrays. */
  public Reply(long[] versions, byte[] layouts, T value) {
    this(versions, layouts, null, value);
  }

  public Reply(long[] versions, byte[] layouts, long @Nullable [] tags, T value) {
    this.versions = versions;
    this.layouts = layouts;
    this.tags = tags;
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
  public long getTag(int segmentIndex) {
    return tags == null ? TaggedVersion.NO_TAG : tags[segmentIndex];
  }
}
