package io.roost.faults.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A request over the inclusive id range {@code from..to}.
 *
 * @param idCount the number of ids in a check or batch, the limit of a page, or the parts of a
 *     split
 */
public record Query(
    Kind kind, Formula formula, List<Operand> operands, long from, long to, int idCount) {
  public static final long MAX_ID = 0xFFFF_FFFFL;

  /** The operation. */
  public enum Kind {
    CHECK,
    BATCH,
    COUNT,
    PAGES,
    /** Pages with a pause after the first that can exceed the retention time. */
    SLOW_PAGES,
    TEXT_EXPORT,
    ROARING_EXPORT,
    /** A check whose answer also has each operand's membership. */
    EXPLAIN,
    /** Its answer is the sum of the parts' counts. */
    SPLIT
  }

  /** Returns an export of the whole result of {@code formula}. */
  public static Query createExport(Formula formula, List<Operand> operands) {
    return new Query(Kind.ROARING_EXPORT, formula, operands, 0, MAX_ID, 0);
  }

  /** Returns an export of the current version of {@code segment}. */
  public static Query createExport(Segment segment) {
    return createExport(Formula.SINGLE, List.of(new Operand(segment, Operand.Constraint.NONE, 0)));
  }

  /** Returns whether a pinned segment also occurs without that pin, which must be refused. */
  public boolean hasMixedPins() {
    for (Operand pinned : operands) {
      if (pinned.constraint() == Operand.Constraint.PINNED
          && operands.stream()
              .anyMatch(
                  other -> other.segment().equals(pinned.segment()) && !other.equals(pinned))) {
        return true;
      }
    }
    return false;
  }

  public String formatExpression() {
    return formula.formatExpression(operands);
  }

  /** Returns the ids of a check or batch, which are unsorted and may repeat. */
  public long[] getIds() {
    long[] ids = new long[idCount];
    Arrays.setAll(
        ids, index -> from + Math.floorMod(Oracle.updateDigest(from, index), to - from + 1));
    return ids;
  }

  /** Returns each operand's version, given a response's look-up by segment name. */
  public List<Long> collectVersions(Function<String, Long> versionByName) {
    List<Long> versions = new ArrayList<>(operands.size());
    operands.forEach(operand -> versions.add(versionByName.apply(operand.segment().name())));
    return versions;
  }
}
