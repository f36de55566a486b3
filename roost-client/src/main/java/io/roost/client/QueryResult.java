package io.roost.client;

import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.wire.ReplyVersions;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** An answer and the one version of each segment that it was computed from. */
public final class QueryResult<T> {
  private final Expression expression;
  private final ReplyVersions versions;
  private final T value;

  QueryResult(Expression expression, ReplyVersions versions, T value) {
    this.expression = expression;
    this.versions = versions;
    this.value = value;
  }

  public T getValue() {
    return value;
  }

  /** Returns the version of {@code segment}, which must occur in the expression. */
  public long getVersion(String segment) {
    return versions.getVersionNumber(getSegmentIndex(segment));
  }

  /**
   * Returns the tag of {@link #getVersion}. Save both, and pass them as {@code name@>=N~TAG} or
   * {@code name@N~TAG}: a restored store can give the number alone to other ids.
   */
  public String getVersionTag(String segment) {
    return TaggedVersion.formatTag(versions.getTag(getSegmentIndex(segment)));
  }

  /** Returns a new map of the versions with their tags, in order of first appearance. */
  public Map<String, TaggedVersion> getTaggedVersions() {
    Map<String, TaggedVersion> versionsByName = new LinkedHashMap<>();
    for (int i = 0; i < expression.getSegmentCount(); i++) {
      versionsByName.put(expression.getSegment(i), getTaggedVersion(i));
    }
    return versionsByName;
  }

  TaggedVersion getTaggedVersion(int segmentIndex) {
    return new TaggedVersion(
        versions.getVersionNumber(segmentIndex), versions.getTag(segmentIndex));
  }

  /** Returns whether every segment has the number and the tag of {@code expected}. */
  boolean hasVersions(TaggedVersion[] expected) {
    for (int i = 0; i < expected.length; i++) {
      if (!getTaggedVersion(i).equals(expected[i])) {
        return false;
      }
    }
    return true;
  }

  /** Returns this page, or throws {@code corrupt_data} if {@code first} came from other objects. */
  QueryResult<T> requireSameObjects(QueryResult<?> first) {
    for (int i = 0; i < expression.getSegmentCount(); i++) {
      versions.checkTag(i, expression.getSegment(i), first.versions.getTag(i));
    }
    return this;
  }

  private int getSegmentIndex(String segment) {
    for (int i = 0; i < expression.getSegmentCount(); i++) {
      if (expression.getSegment(i).equals(segment)) {
        return i;
      }
    }
    throw Arguments.createError(
        "segment " + Arguments.quoteValue(segment) + " does not occur in the expression");
  }

  /** Returns a new map of the versions by segment name, in order of first appearance. */
  public Map<String, Long> getVersions() {
    Map<String, Long> versionsByName = new LinkedHashMap<>();
    for (int i = 0; i < expression.getSegmentCount(); i++) {
      versionsByName.put(expression.getSegment(i), versions.getVersionNumber(i));
    }
    return versionsByName;
  }

  <V> QueryResult<V> withValue(V newValue) {
    return new QueryResult<>(expression, versions, newValue);
  }

  /** Returns the values of {@link #getVersions} in a new array, which is cheaper than the map. */
  public long[] toVersionNumbers() {
    return versions.toVersionNumbers();
  }

  @Override
  public String toString() {
    return (value instanceof boolean[] members ? Arrays.toString(members) : value)
        + " at "
        + getVersions();
  }
}
