package io.roost.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Member;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import io.roost.protocol.WarmStatus;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Creates each kind of {@link Request}. Arrays and lists are not copied. */
public final class Requests {
  public static final Request<Boolean> PING = createEmpty(FrameType.PING, payload -> true);
  public static final Request<Boolean> CANCEL = createEmpty(FrameType.CANCEL, payload -> true);
  public static final Request<ReaderStatus> STATUS =
      createEmpty(FrameType.STATUS, ReaderStatus::readFrom);

  private Requests() {}

  /** Returns the first request of a connection. An empty {@code token} means none. */
  public static Request<Boolean> createHello(String token) {
    return createHello(token, Member.ANY_INCARNATION);
  }

  /** As above. A reader of another {@code incarnation} refuses the connection. */
  public static Request<Boolean> createHello(String token, long incarnation) {
    return new ControlRequest<>(
        FrameType.HELLO,
        output ->
            output
                .writeShortLE(Frames.PROTOCOL_VERSION)
                .writeLongLE(incarnation)
                .writeCharSequence(token, UTF_8),
        payload -> true);
  }

  /**
   * Returns a request for the serving placement.
   *
   * @param known the caller's assignment, whose topology the reply may reuse
   */
  public static Request<Assignment> createAssignment(Assignment known) {
    return new ControlRequest<>(
        FrameType.MEMBER_LIST,
        output -> output.writeLongLE(known.serving().topology().getId()),
        payload -> AssignmentCodec.readAssignment(payload.skipBytes(Short.BYTES), known));
  }

  /** Returns a request for the first 256 names with {@code prefix} after {@code startAfter}. */
  public static Request<List<String>> createList(String prefix, String startAfter) {
    return new ControlRequest<>(
        FrameType.LIST,
        output -> {
          Frames.writeString(output, prefix);
          output.writeCharSequence(startAfter, UTF_8);
        },
        payload -> readList(payload, Frames::readString));
  }

  public static Request<TopSegments> createTop(
      TopSegments.Order order, int limit, boolean includesPeers) {
    return new ControlRequest<>(
        FrameType.TOP,
        includesPeers ? 0 : Frames.NO_FORWARD_FLAG,
        output -> output.writeLongLE(limit).writeCharSequence(order.formatName(), UTF_8),
        TopSegments::readFrom);
  }

  public static Request<byte[]> createPeerMessage(byte[] message) {
    Arguments.checkRange("message length", message.length, 0, Frames.MAX_REQUEST_PAYLOAD_LENGTH);
    return new ControlRequest<>(
        FrameType.PEER_MESSAGE, output -> output.writeBytes(message), ByteBufUtil::getBytes);
  }

  /** Returns a request for the membership of each unsigned id. */
  public static Request<Reply<boolean[]>> createContains(Query query, int... ids) {
    return new ContainsRequest<>(query, ids, Expression.TRUE) {
      @Override
      boolean[] convertAnswers(byte[] answers) {
        boolean[] members = new boolean[answers.length];
        for (int i = 0; i < members.length; i++) {
          members[i] = answers[i] != Expression.FALSE;
        }
        return members;
      }
    };
  }

  /**
   * Returns a request for a single check of each id. An answer of {@link Expression#UNKNOWN} at
   * index i announces a separate reply, whose request id is higher by i + 1.
   */
  public static Request<Reply<byte[]>> createMergedChecks(Query query, int... ids) {
    boolean isMerged = ids.length > 1;
    return new ContainsRequest<>(
        isMerged ? query.withMergedChecks() : query,
        ids,
        isMerged ? Expression.UNKNOWN : Expression.TRUE) {
      @Override
      byte[] convertAnswers(byte[] answers) {
        return answers;
      }
    };
  }

  /** Returns a request for the missing {@code cells} of {@code ids}, whose value is all cells. */
  public static Request<Reply<long[]>> createContainsPart(Query query, int[] ids, long[] cells) {
    return new QueryRequest<>(FrameType.CONTAINS_PART, query) {
      @Override
      public int getIdCount() {
        return ids.length;
      }

      @Override
      void writeBody(ByteBuf output) {
        Frames.writeWords(output.writeIntLE(cells.length), cells);
        for (int id : ids) {
          output.writeIntLE(id);
        }
      }

      @Override
      long[] readValue(ByteBuf payload) {
        checkValueLength(payload, cells.length * Long.BYTES);
        return Frames.readWords(payload);
      }
    };
  }

  /** Returns a request whose value is the expression's answer followed by each segment's. */
  public static Request<Reply<List<Boolean>>> createExplain(Query query, int id) {
    return new QueryRequest<>(FrameType.EXPLAIN, query) {
      @Override
      void writeBody(ByteBuf output) {
        output.writeIntLE(id);
      }

      @Override
      List<Boolean> readValue(ByteBuf payload) {
        return readList(payload, ByteBuf::readBoolean);
      }
    };
  }

  /** Returns a request for one count per range. The ranges must be ascending and disjoint. */
  public static Request<Reply<long[]>> createCount(Query query, List<IdRange> ranges) {
    Arguments.checkRange("the number of ranges", ranges.size(), 0, Frames.MAX_RANGE_COUNT);
    return new QueryRequest<>(FrameType.COUNT, query) {
      @Override
      void writeBody(ByteBuf output) {
        ranges.forEach(range -> Frames.writeRange(output, range));
      }

      @Override
      long[] readValue(ByteBuf payload) {
        checkValueLength(payload, ranges.size() * Long.BYTES);
        long[] counts = new long[ranges.size()];
        for (int i = 0; i < counts.length; i++) {
          counts[i] = payload.readLongLE();
        }
        return counts;
      }
    };
  }

  /** Returns a request for the first ids of the result in {@code range}. */
  public static Request<Reply<ResultPage>> createPage(
      Query query, IdRange range, int maxIds, int maxBytes) {
    return new QueryRequest<>(FrameType.PAGE, query) {
      @Override
      void writeBody(ByteBuf output) {
        Frames.writeRange(output, range);
        output.writeIntLE(maxIds).writeIntLE(maxBytes);
      }

      @Override
      ResultPage readValue(ByteBuf payload) {
        long nextId = payload.readLongLE();
        return new ResultPage(ByteBuffer.wrap(ByteBufUtil.getBytes(payload)), nextId);
      }
    };
  }

  /** Returns a request that splits the result in {@code range} into parts of nearly equal count. */
  public static Request<Reply<List<ResultPart>>> createSplit(
      Query query, IdRange range, int partCount) {
    return new QueryRequest<>(FrameType.SPLIT, query) {
      @Override
      void writeBody(ByteBuf output) {
        Frames.writeRange(output, range);
        output.writeIntLE(partCount);
      }

      @Override
      List<ResultPart> readValue(ByteBuf payload) {
        return readList(
            payload, input -> new ResultPart(Frames.readRange(input), input.readLongLE()));
      }
    };
  }

  /** Returns a request that announces a send of {@code seconds}, and waits for its operands. */
  public static Request<Reply<WarmStatus>> createWarm(Query query, int seconds) {
    return new QueryRequest<>(FrameType.WARM, query) {
      @Override
      void writeBody(ByteBuf output) {
        output.writeIntLE(seconds);
      }

      @Override
      WarmStatus readValue(ByteBuf payload) {
        return new WarmStatus(payload.readDoubleLE(), payload.readBoolean());
      }
    };
  }

  /** Decodes the payload of the reply to HELLO. */
  public static List<String> readStoreIds(ByteBuf payload) {
    List<String> storeIds = new ArrayList<>();
    for (int count = payload.readUnsignedShortLE(); count > 0; count--) {
      storeIds.add(Frames.readString(payload));
    }
    return storeIds;
  }

  /** Decodes the payload of an {@link FrameType#ERROR} frame. */
  public static RoostException readError(ByteBuf payload) {
    ErrorCode[] codes = ErrorCode.values();
    int codeIndex = payload.readUnsignedByte();
    ErrorCode code = codeIndex < codes.length ? codes[codeIndex] : ErrorCode.INTERNAL;
    int retryAfterMillis = payload.readIntLE();
    String message = Frames.readString(payload);
    Map<String, Long> versions = new HashMap<>();
    while (payload.isReadable()) {
      versions.put(Frames.readString(payload), payload.readLongLE());
    }
    return new RoostException(code, message, retryAfterMillis, versions, null);
  }

  private static <T> Request<T> createEmpty(FrameType type, Function<ByteBuf, T> decoder) {
    return new ControlRequest<>(type, output -> {}, decoder);
  }

  private static <T> List<T> readList(ByteBuf payload, Function<ByteBuf, T> elementDecoder) {
    List<T> elements = new ArrayList<>();
    while (payload.isReadable()) {
      elements.add(elementDecoder.apply(payload));
    }
    return List.copyOf(elements);
  }

  private static void checkValueLength(ByteBuf payload, int expectedLength) {
    Arguments.checkRange("value length", payload.readableBytes(), expectedLength, expectedLength);
  }

  private record ControlRequest<T>(
      FrameType type, int flags, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder)
      implements Request<T> {
    ControlRequest(FrameType type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
      this(type, 0, encoder, decoder);
    }

    @Override
    public int getFlags() {
      return flags;
    }

    @Override
    public FrameType getType() {
      return type;
    }

    @Override
    public void writePayload(ByteBuf output) {
      encoder.accept(output);
    }

    @Override
    public T readReply(ByteBuf payload) {
      return decoder.apply(payload);
    }
  }

  private abstract static class QueryRequest<T> implements Request<Reply<T>> {
    private final FrameType type;
    private final Query query;

    QueryRequest(FrameType type, Query query) {
      this.type = type;
      this.query = query;
    }

    abstract void writeBody(ByteBuf output);

    abstract T readValue(ByteBuf payload);

    @Override
    public final FrameType getType() {
      return type;
    }

    @Override
    public final int getFlags() {
      return query.getFlags();
    }

    @Override
    public final void writePayload(ByteBuf output) {
      query.writeTo(output);
      writeBody(output);
    }

    @Override
    public final Reply<T> readReply(ByteBuf payload) {
      int countField = payload.readUnsignedShortLE();
      long[] versions = new long[countField & ~Frames.TAGS_BIT];
      long[] tags = (countField & Frames.TAGS_BIT) == 0 ? null : new long[versions.length];
      byte[] layouts = new byte[versions.length];
      for (int i = 0; i < versions.length; i++) {
        versions[i] = payload.readLongLE();
        layouts[i] = payload.readByte();
        if (tags != null) {
          tags[i] = payload.readLongLE();
        }
      }
      return new Reply<>(versions, layouts, tags, readValue(payload));
    }
  }

  private abstract static class ContainsRequest<T> extends QueryRequest<T> {
    private final int[] ids;
    private final byte maxAnswer;

    ContainsRequest(Query query, int[] ids, byte maxAnswer) {
      super(FrameType.CONTAINS, query);
      Ids.checkBatchSize(ids.length);
      this.ids = ids;
      this.maxAnswer = maxAnswer;
    }

    abstract T convertAnswers(byte[] answers);

    @Override
    public int getIdCount() {
      return ids.length;
    }

    @Override
    void writeBody(ByteBuf output) {
      if (ids.length == 1) {
        output.writeIntLE(ids[0]);
        return;
      }
      int length = ids.length * Integer.BYTES;
      ByteBuffer destination =
          output.ensureWritable(length).nioBuffer(output.writerIndex(), length);
      destination.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(ids);
      output.writerIndex(output.writerIndex() + length);
    }

    @Override
    T readValue(ByteBuf payload) {
      checkValueLength(payload, ids.length);
      byte[] answers = new byte[ids.length];
      payload.readBytes(answers);
      int highestAnswer = 0;
      for (byte answer : answers) {
        highestAnswer = Math.max(highestAnswer, answer & 0xFF);
      }
      Arguments.checkRange("answer", highestAnswer, Expression.FALSE, maxAnswer);
      return convertAnswers(answers);
    }
  }
}
