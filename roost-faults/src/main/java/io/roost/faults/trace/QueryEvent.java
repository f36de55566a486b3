package io.roost.faults.trace;

import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A query and its response. The start is read before sending and the end after receiving.
 *
 * @param readerIndex the reader that received the query, or {@link Trace#ANY_READER}
 */
public record QueryEvent(
    Protocol protocol,
    int readerIndex,
    long startMicros,
    long endMicros,
    Query query,
    Response response) {
  private static final Protocol[] PROTOCOLS = Protocol.values();
  private static final Query.Kind[] KINDS = Query.Kind.values();
  private static final Formula[] FORMULAS = Formula.values();
  private static final Operand.Constraint[] CONSTRAINTS = Operand.Constraint.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final int MAX_MESSAGE_BYTES = 1024;

  /** An upper bound on the bytes that {@link #encodeTo} writes. */
  static final int MAX_ENCODED_BYTES = 2 * MAX_MESSAGE_BYTES;

  /** The interface that carried a query. */
  public enum Protocol {
    JAVA_CLIENT,
    HTTP,
    RESP
  }

  @SuppressWarnings("EnumOrdinal") // Trace.FORMAT_VERSION covers the order of the constants.
  void encodeTo(ByteBuffer buffer) {
    putVarints(buffer, protocol.ordinal(), readerIndex + 1L, startMicros, endMicros - startMicros);
    putVarints(buffer, query.kind().ordinal(), query.formula().ordinal());
    for (Operand operand : query.operands()) {
      putVarints(
          buffer, operand.segment().index(), operand.constraint().ordinal(), operand.version());
    }
    putVarints(buffer, query.from(), query.to() - query.from(), query.idCount());
    putVarints(buffer, response.outcome().ordinal(), response.versions().size());
    response.versions().forEach(version -> putVarints(buffer, version));
    boolean isRoutine = response.allowsRetry() || response.outcome() == Outcome.SEGMENT_NOT_FOUND;
    byte[] message = (isRoutine ? "" : response.message()).getBytes(StandardCharsets.UTF_8);
    int messageLength = Math.min(message.length, MAX_MESSAGE_BYTES);
    putVarints(buffer.putLong(response.value()), messageLength);
    buffer.put(message, 0, messageLength);
  }

  static QueryEvent decodeFrom(ByteBuffer buffer) {
    Protocol protocol = PROTOCOLS[buffer.get()];
    int readerIndex = buffer.get() - 1;
    long startMicros = getVarint(buffer);
    long endMicros = startMicros + getVarint(buffer);
    Query.Kind kind = KINDS[buffer.get()];
    Formula formula = FORMULAS[buffer.get()];
    List<Operand> operands = new ArrayList<>();
    while (operands.size() < formula.getOperandCount()) {
      operands.add(
          new Operand(Segment.ALL.get(buffer.get()), CONSTRAINTS[buffer.get()], getVarint(buffer)));
    }
    long from = getVarint(buffer);
    var query =
        new Query(kind, formula, operands, from, from + getVarint(buffer), (int) getVarint(buffer));
    Outcome outcome = OUTCOMES[buffer.get()];
    List<Long> versions = new ArrayList<>();
    for (int remaining = buffer.get(); remaining > 0; remaining--) {
      versions.add(getVarint(buffer));
    }
    long value = buffer.getLong();
    byte[] message = new byte[(int) getVarint(buffer)];
    buffer.get(message);
    var response =
        new Response(outcome, versions, value, new String(message, StandardCharsets.UTF_8));
    return new QueryEvent(protocol, readerIndex, startMicros, endMicros, query, response);
  }

  private static void putVarints(ByteBuffer buffer, long... values) {
    for (long value : values) {
      for (; value >>> 7 != 0; value >>>= 7) {
        buffer.put((byte) (value | 0x80));
      }
      buffer.put((byte) value);
    }
  }

  private static long getVarint(ByteBuffer buffer) {
    byte next = buffer.get();
    return next >= 0 ? next : (next & 0x7F) | (getVarint(buffer) << 7);
  }
}
