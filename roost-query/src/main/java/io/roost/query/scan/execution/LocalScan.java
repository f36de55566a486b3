package io.roost.query.scan.execution;

import io.roost.bitmap.PageDirectory;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.query.scan.execution.ReadWindow.ReadAhead;
import io.roost.query.scan.plan.KeyPlan;
import io.roost.query.scan.plan.Occupancy;
import io.roost.query.scan.plan.ScanOperand;
import io.roost.query.scan.plan.ScanQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An admitted scan of one query on this reader. It blocks, and is confined to one thread. */
public final class LocalScan {
  /** An operand is small if the whole scan reads this many times its bytes. */
  private static final int SMALL_OPERAND_RATIO = 16;

  /** The limit of a scan that lists ids, which may stop long before it has read that operand. */
  private static final long MAX_SMALL_OPERAND_BYTES = 2 << 20;

  /** Reading small operands first costs a round trip, so it must be able to save this much. */
  private static final long MIN_SAVED_BYTES = 512 << 10;

  /** Receives the chunks that may hold result ids, in key order. */
  public interface ChunkVisitor {
    /** Returns whether the scan should continue. {@code chunk} is valid only during the call. */
    boolean visitChunk(ResultChunk chunk)
        throws InterruptedException, ExecutionException, IOException;
  }

  private final ScanExecutor executor;
  private final CpuLease cpu;
  private final ScanQuery query;
  private final ResultChunk chunk;
  private List<PageDirectory> directories = List.of();
  private ReadAhead readAhead = ReadAhead.WINDOW;

  LocalScan(ScanExecutor executor, CpuLease cpu, ScanQuery query) {
    this.executor = executor;
    this.cpu = cpu;
    this.query = query;
    chunk = new ResultChunk(query.expression());
  }

  public long sumObjectLengths() {
    return query.versions().stream().mapToLong(version -> version.object().length()).sum();
  }

  /** Lets read-ahead grow only as the visitor consumes it. */
  public void limitReadAhead() {
    readAhead = ReadAhead.GRADUAL;
  }

  /** Lets other scans use the CPU. A visitor calls this before it blocks. */
  public void releaseCpu() {
    cpu.close();
  }

  /** Ends a {@link #releaseCpu}, for a visitor that has more work on its chunk. */
  public void acquireCpu() throws InterruptedException {
    cpu.renewLease();
  }

  /** Returns the number of result ids in each of the ascending, disjoint {@code ranges}. */
  public long[] countRanges(List<IdRange> ranges)
      throws InterruptedException, ExecutionException, IOException {
    readAhead = ReadAhead.UNLIMITED;
    var counter = new RangeCounter(ranges);
    for (BitSet keys = collectKeys(ranges); !keys.isEmpty(); ) {
      countKeys(loadDirectories(keys), ranges, counter);
    }
    return counter.getCounts();
  }

  /** Visits the chunks that overlap {@code ranges}. Returns false if the visitor stopped. */
  public boolean visitChunks(List<IdRange> ranges, ChunkVisitor visitor)
      throws InterruptedException, ExecutionException, IOException {
    for (BitSet keys = collectKeys(ranges); !keys.isEmpty(); ) {
      if (!executePlan(planKeys(loadDirectories(keys), ranges, false), visitor)) {
        return false;
      }
    }
    return true;
  }

  private static BitSet collectKeys(List<IdRange> ranges) {
    var keys = new BitSet();
    ranges.forEach(range -> keys.set(range.getFirstKey(), range.getLastKey() + 1));
    return keys;
  }

  /** Loads directories for a prefix of {@code remainingKeys}, which it removes and returns. */
  private BitSet loadDirectories(BitSet remainingKeys)
      throws InterruptedException, ExecutionException {
    var keys = (BitSet) remainingKeys.clone();
    if (directories.isEmpty() || directories.getFirst().isSlice()) {
      directories = List.of(); // The previous slices must not stay reachable during the load.
      var window = DirectoryWindow.load(executor, cpu, query, keys);
      directories = window.directories();
      keys = window.keys();
    }
    remainingKeys.andNot(keys);
    return keys;
  }

  private void countKeys(BitSet keys, List<IdRange> ranges, RangeCounter counter)
      throws InterruptedException, ExecutionException, IOException {
    KeyPlan plan = planKeys(keys, ranges, true);
    countStoredPages(plan, counter);
    executePlan(plan, counter);
  }

  private boolean executePlan(KeyPlan plan, ChunkVisitor visitor)
      throws InterruptedException, ExecutionException, IOException {
    BitSet keys = plan.getResultKeys();
    try (var stream = openStream(listOperands(plan))) {
      for (int key = keys.nextSetBit(0); key >= 0; ) {
        stream.seekKey(key);
        chunk.bindOperands(key, plan, stream);
        if (!visitor.visitChunk(chunk)) {
          return false;
        }
        // A sparse page spans many keys at which it has no chunk.
        key =
            keys.nextSetBit(
                Math.max(key + 1, stream.findNextKeyBound(query.expression().getRoot())));
      }
    }
    return true;
  }

  /**
   * Plans from the directories. One page of a sparse operand can span all keys, so small operands
   * are read first for their exact keys if that may spare reading the large ones.
   */
  private KeyPlan planKeys(BitSet keys, List<IdRange> ranges, boolean isCount)
      throws InterruptedException, ExecutionException {
    Expression.Node root = query.expression().getRoot();
    List<Occupancy> occupancies =
        directories.stream().map(directory -> Occupancy.of(directory, keys)).toList();
    var plan = new KeyPlan(root, occupancies, keys);
    cpu.renewLease();

    long[] neededBytes = countNeededBytes(plan).toArray();
    long totalBytes = Arrays.stream(neededBytes).sum();
    long smallBytes =
        Math.min(totalBytes / SMALL_OPERAND_RATIO, isCount ? totalBytes : MAX_SMALL_OPERAND_BYTES);
    List<Integer> smallIndexes =
        IntStream.range(0, neededBytes.length)
            .filter(i -> neededBytes[i] > 0 && neededBytes[i] <= smallBytes)
            .boxed()
            .toList();
    if (smallIndexes.isEmpty()) {
      return plan;
    }
    var bestCase = new ArrayList<>(occupancies);
    smallIndexes.forEach(i -> bestCase.set(i, new Occupancy(new BitSet(), new BitSet())));
    var bestCasePlan = new KeyPlan(root, bestCase, keys);
    if (isCount) {
      countStoredPages(bestCasePlan, new RangeCounter(ranges));
    }
    long bestCaseBytes =
        countNeededBytes(bestCasePlan).sum()
            + 2 * smallIndexes.stream().mapToLong(i -> neededBytes[i]).sum();
    if (totalBytes - bestCaseBytes < MIN_SAVED_BYTES) {
      return plan;
    }
    readExactKeys(
        smallIndexes.stream().map(listOperands(plan)::get).toList(),
        smallIndexes.stream().map(occupancies::get).toList(),
        plan.getResultKeys());
    return new KeyPlan(root, occupancies, keys);
  }

  private void readExactKeys(List<ScanOperand> operands, List<Occupancy> occupancies, BitSet keys)
      throws InterruptedException, ExecutionException {
    try (var stream = openStream(operands)) {
      for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
        stream.seekKey(key);
        for (int i = 0; i < operands.size(); i++) {
          if (operands.get(i).neededKeys().get(key)) {
            occupancies.get(i).setCardinality(key, stream.getCursor(i).getCardinality());
          }
        }
      }
    }
  }

  private OperandStream openStream(List<ScanOperand> operands) {
    return new OperandStream(executor, cpu, operands, readAhead);
  }

  private void countStoredPages(KeyPlan plan, RangeCounter counter) {
    for (int i = 0; i < directories.size(); i++) {
      plan.countStoredPages(i, directories.get(i), counter);
    }
  }

  private LongStream countNeededBytes(KeyPlan plan) {
    return listOperands(plan).stream().mapToLong(ScanOperand::countNeededBytes);
  }

  private List<ScanOperand> listOperands(KeyPlan plan) {
    return IntStream.range(0, directories.size())
        .mapToObj(i ->
            new ScanOperand(query.versions().get(i), directories.get(i), plan.getNeededKeys(i)))
        .toList();
  }
}
