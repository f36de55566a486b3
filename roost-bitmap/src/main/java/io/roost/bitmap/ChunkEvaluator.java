package io.roost.bitmap;

import io.roost.bitmap.SetExpression.Condition;
import io.roost.bitmap.SetExpression.Operand;
import io.roost.bitmap.SetExpression.Operation;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a whole expression one chunk at a time, reading its operands in place.
 *
 * <p>For each chunk, set its key, bind every operand and then ask for the count or the result. An
 * operand starts empty and keeps its binding until it is set again. It allocates up to 16 KiB per
 * level of nesting, once. Not thread-safe.
 */
public final class ChunkEvaluator {
  private final BoundContainer[] containers;
  private final List<EvaluationNode.Scratch> scratchByDepth = new ArrayList<>();
  private ConditionNode.@Nullable Candidates candidates;
  private final EvaluationNode root;

  /** Compiles {@code expression}, whose operand indexes must be below {@code operandCount}. */
  public ChunkEvaluator(SetExpression expression, int operandCount) {
    containers = new BoundContainer[operandCount];
    Arrays.setAll(containers, _ -> new BoundContainer());
    root = compileNode(expression, 0);
  }

  /** Starts the chunk {@code key}. Only an expression with a {@link Condition} needs this call. */
  public void setKey(int key) {
    if (candidates != null) {
      candidates.startChunk(key);
    }
  }

  /** Binds an operand to a chunk of the verified page at {@code pageOffset} in {@code memory}. */
  public void setOperand(int operandIndex, MemorySegment memory, long pageOffset, int chunkIndex) {
    containers[operandIndex].bindChunk(memory, pageOffset, chunkIndex);
  }

  public void setEmptyOperand(int operandIndex) {
    containers[operandIndex].bindEmpty();
  }

  /** Binds an operand that is known to hold all 65,536 ids of the chunk. */
  public void setFullOperand(int operandIndex) {
    containers[operandIndex].bindFull();
  }

  /** Returns the cardinality of the result chunk. */
  public int count() {
    root.planChunk();
    return root.maxCardinality == 0 || root.full ? root.maxCardinality : root.countValues();
  }

  /** Overwrites the 1,024 {@code words} with the result chunk and returns its cardinality. */
  public int evaluate(long[] words) {
    root.planChunk();
    if (root.maxCardinality == 0 || root.full) {
      Arrays.fill(words, root.full ? -1L : 0L);
      return root.maxCardinality;
    }
    root.writeWords(words);
    return Chunks.countBits(words);
  }

  /** Writes the result chunk to {@code sink} unless it is empty, and returns its cardinality. */
  public int writeResult(int key, ChunkSink sink) throws IOException {
    root.planChunk();
    if (root.maxCardinality == 0) {
      return 0;
    }
    if (root.isSparse()) {
      char[] values = root.scratch.getValues();
      int count = root.writeValues(values);
      if (count > 0) {
        sink.writeValues(key, values, count);
      }
      return count;
    }
    long[] words = root.materializeWords();
    int count = Chunks.countBits(words);
    if (count > 0) {
      sink.writeWords(key, words);
    }
    return count;
  }

  private EvaluationNode compileNode(SetExpression expression, int depth) {
    if (depth == scratchByDepth.size()) {
      scratchByDepth.add(new EvaluationNode.Scratch());
    }
    EvaluationNode.Scratch scratch = scratchByDepth.get(depth);
    return switch (expression) {
      case Operand(int index) -> {
        if (index < 0 || index >= containers.length) {
          throw new IllegalArgumentException(
              "operand index is %d, but operandCount is %d".formatted(index, containers.length));
        }
        yield new OperandNode(scratch, containers[index]);
      }
      case Condition(var predicate) -> {
        candidates = candidates != null ? candidates : new ConditionNode.Candidates(containers);
        yield new ConditionNode(scratch, predicate, candidates);
      }
      case Operation operation -> compileOperation(operation, scratch, depth + 1);
    };
  }

  private EvaluationNode compileOperation(
      Operation operation, EvaluationNode.Scratch scratch, int childDepth) {
    var children = new ArrayList<EvaluationNode>();
    return switch (operation.operator()) {
      case OR, XOR -> {
        flattenUnion(operation, operation.operator(), childDepth, children);
        yield new UnionNode(scratch, children, operation.operator() == SetOperator.XOR);
      }
      case AND, EXCLUDING -> {
        var excluded = new ArrayList<EvaluationNode>();
        flattenIntersection(operation, childDepth, children, excluded);
        yield new IntersectionNode(scratch, children, excluded);
      }
    };
  }

  private void flattenUnion(
      SetExpression expression, SetOperator operator, int depth, List<EvaluationNode> children) {
    if (expression instanceof Operation operation && operation.operator() == operator) {
      operation.operands().forEach(operand -> flattenUnion(operand, operator, depth, children));
    } else {
      children.add(compileNode(expression, depth));
    }
  }

  private void flattenIntersection(
      SetExpression expression,
      int depth,
      List<EvaluationNode> included,
      List<EvaluationNode> excluded) {
    switch (expression) {
      case Operation(var operator, var operands) when operator == SetOperator.AND ->
          operands.forEach(operand -> flattenIntersection(operand, depth, included, excluded));
      case Operation(var operator, var operands) when operator == SetOperator.EXCLUDING -> {
        flattenIntersection(operands.getFirst(), depth, included, excluded);
        for (SetExpression operand : operands.subList(1, operands.size())) {
          flattenUnion(operand, SetOperator.OR, depth, excluded);
        }
      }
      default -> included.add(compileNode(expression, depth));
    }
  }
}
