package io.roost.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import org.jspecify.annotations.Nullable;

/**
 * The text of a valid expression and its versions by segment index. The versions may be omitted,
 * and 0 is no constraint. The array is not copied.
 */
public final class Query {
  private final String expression;
  private final long[] versions;
  private final int flags;
  private final byte @Nullable [] encoding;

  private Query(String expression, long[] versions, int flags) {
    this(expression, versions, flags, null);
  }

  private Query(String expression, long[] versions, int flags, byte @Nullable [] encoding) {
    Arguments.checkRange("expression length", expression.length(), 0, Expression.MAX_LENGTH);
    this.expression = expression;
    this.versions = versions;
    this.flags = flags;
    this.encoding = encoding;
  }

  /** Returns a query with last-seen versions, which do not apply to pinned segments. */
  public static Query withMinimumVersions(String expression, long... versions) {
    return new Query(expression, versions, 0);
  }

  /**
   * As {@link #withMinimumVersions}, and asks for the reply's tags. The history of a pinned segment
   * must contain a tagged version below the pin.
   *
   * @param versionsAndTags the version of each segment, followed by the tag of each
   */
  public static Query withTaggedMinimumVersions(String expression, long... versionsAndTags) {
    return new Query(
        expression, versionsAndTags, Frames.REQUEST_TAGS_FLAG | Frames.REPLY_TAGS_FLAG);
  }

  public static Query withExactVersions(String expression, long... versions) {
    return new Query(expression, versions, Frames.EXACT_VERSIONS_FLAG);
  }

  /** Returns a query that only these objects may answer, and asks for the reply's tags. */
  public static Query withExactTaggedVersions(String expression, TaggedVersion... versions) {
    long[] versionsAndTags = new long[2 * versions.length];
    for (int i = 0; i < versions.length; i++) {
      versionsAndTags[i] = versions[i].number();
      versionsAndTags[versions.length + i] = versions[i].tag();
    }
    int flags = Frames.EXACT_VERSIONS_FLAG | Frames.REQUEST_TAGS_FLAG | Frames.REPLY_TAGS_FLAG;
    return new Query(expression, versionsAndTags, flags);
  }

  /** Returns a query with exact versions that is not forwarded, and returns tags. */
  public static Query forPeer(String expression, long... versions) {
    return new Query(expression, versions, Frames.EXACT_VERSIONS_FLAG | Frames.NO_FORWARD_FLAG)
        .withTags();
  }

  /** Returns this query with a request for {@link ReplyVersions#getTag}. */
  public Query withTags() {
    return new Query(expression, versions, flags | Frames.REPLY_TAGS_FLAG, encoding);
  }

  /** Returns this check with a request to acknowledge it at once if its reply has to wait. */
  public Query withAcknowledgement() {
    return new Query(expression, versions, flags | Frames.ACKNOWLEDGEMENT_FLAG, encoding);
  }

  /** Returns this query in a form that is cheaper to send many times. */
  public Query withEncoding() {
    byte[] bytes = new byte[2 * Short.BYTES + expression.length() + versions.length * Long.BYTES];
    writeTo(Unpooled.wrappedBuffer(bytes).clear());
    return new Query(expression, versions, flags, bytes);
  }

  Query withMergedChecks() {
    return new Query(expression, versions, flags | Frames.MERGED_CHECKS_FLAG, encoding);
  }

  int getFlags() {
    return flags;
  }

  void writeTo(ByteBuf output) {
    if (encoding != null) {
      output.writeBytes(encoding);
      return;
    }
    output.writeShortLE(expression.length());
    ByteBufUtil.writeAscii(output, expression);
    output.writeShortLE(versions.length);
    for (long version : versions) {
      output.writeLongLE(version);
    }
  }
}
