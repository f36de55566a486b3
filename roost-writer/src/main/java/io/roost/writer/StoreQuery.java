package io.roost.writer;

import io.roost.bitmap.ChunkEvaluator;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SetExpression;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.SetExpressions;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.ReadListener;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Evaluates an expression from the store, a key range at a time, so that it needs no reader. */
final class StoreQuery implements IdSource {
  private static final int PARALLELISM = 16;

  /** The chunks of all operands in one key range: 4 MiB, plus two partial pages per operand. */
  private static final int CHUNKS_PER_RANGE = 512;

  /** The verified pages of one operand that start at {@code offset} in its object. */
  private record PageRange(PageDirectory directory, int offset, MemorySegment bytes) {
    void bindChunk(ChunkEvaluator evaluator, int operandIndex, int key) {
      int pageIndex = directory.findPage(key);
      int pageOffset = pageIndex < 0 ? 0 : directory.getOffset(pageIndex) - offset;
      int chunkIndex = pageIndex < 0 ? -1 : Page.findChunk(bytes, pageOffset, key);
      if (chunkIndex < 0) {
        evaluator.setEmptyOperand(operandIndex);
      } else {
        evaluator.setOperand(operandIndex, bytes, pageOffset, chunkIndex);
      }
    }
  }

  private final ObjectLoader loader;
  private final SetExpression expression;
  private final List<SegmentVersion> versions;

  /** Resolves each operand to its pinned or current version. */
  StoreQuery(ObjectStore store, Expression query) {
    var metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
    loader = new ObjectLoader(store, StorageEnvironment.SYSTEM);
    expression = SetExpressions.convertNode(query.getRoot());
    versions =
        mapInParallel(query.getSegmentCount(), index -> resolveOperand(metadata, query, index));
  }

  Map<String, TaggedVersion> getVersions() {
    return SegmentVersion.mapBySegment(versions);
  }

  @Override
  public InputIds readIds(ReadListener listener) {
    long maxRangeBytes =
        (long) CHUNKS_PER_RANGE * Chunks.BITMAP_LENGTH + 2L * versions.size() * Page.MAX_LENGTH;
    listener.addBuffers(
        versions.stream().mapToLong(version -> version.object().directoryLength()).sum()
            + Math.min(
                PARALLELISM * maxRangeBytes,
                versions.stream().mapToLong(version -> version.object().length()).sum()));
    List<PageDirectory> directories = mapInParallel(versions.size(), this::loadDirectory);
    var result = new IdSetBuilder();
    int keyCount = CHUNKS_PER_RANGE / versions.size();
    List<Integer> bounds = splitKeys(directories, keyCount);
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(1, bounds.size()).boxed().toList(),
        PARALLELISM,
        index ->
            evaluateRange(directories, bounds.get(index - 1), bounds.get(index), result, listener));
    IdSet ids = result.build();
    return new InputIds(ids, ids.getCardinality());
  }

  private static SegmentVersion resolveOperand(
      MetadataReader metadata, Expression query, int index) {
    VersionRecord record = QueryLoad.resolveOperand(metadata, query, index);
    SegmentVersion data = record.data();
    if (data == null) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          "segment " + record.segment() + " was deleted at version " + record.version());
    }
    return data;
  }

  /** Returns the bounds of key ranges in which no operand exceeds {@code chunkCount} bitmaps. */
  private static List<Integer> splitKeys(List<PageDirectory> directories, int chunkCount) {
    int pageCount = Math.max(1, chunkCount * Chunks.BITMAP_LENGTH / Page.MAX_LENGTH);
    List<Integer> bounds = new ArrayList<>(List.of(0));
    while (bounds.getLast() < Chunks.KEY_COUNT) {
      int endKey = Chunks.KEY_COUNT;
      for (PageDirectory directory : directories) {
        int endIndex = directory.findCeilingPage(bounds.getLast()) + pageCount;
        if (endIndex < directory.getPageCount()) {
          endKey = Math.min(endKey, directory.getFirstKey(endIndex));
        }
      }
      bounds.add(endKey);
    }
    return bounds;
  }

  private void evaluateRange(
      List<PageDirectory> directories,
      int firstKey,
      int endKey,
      IdSetBuilder result,
      ReadListener listener) {
    List<PageRange> operands =
        mapInParallel(
            versions.size(),
            index -> loadPages(versions.get(index), directories.get(index), firstKey, endKey));
    var evaluator = new ChunkEvaluator(expression, operands.size());
    long[] words = new long[Chunks.WORD_COUNT];
    char[] values = new char[Chunks.MAX_ARRAY_CARDINALITY];
    for (int key = firstKey; key < endKey; key++) {
      evaluator.setKey(key);
      for (int index = 0; index < operands.size(); index++) {
        operands.get(index).bindChunk(evaluator, index, key);
      }
      int cardinality = evaluator.count();
      if (cardinality > 0) {
        listener.addChunk(evaluator.evaluate(words));
        if (cardinality > values.length) {
          result.addWords(key, words);
        } else {
          result.addValues(key, values, Chunks.extractValues(words, values));
        }
      }
    }
  }

  private PageDirectory loadDirectory(int operandIndex) {
    SegmentVersion version = versions.get(operandIndex);
    ObjectDescriptor object = version.object();
    return loader.loadRange(
        version,
        object.directoryOffset(),
        object.directoryLength(),
        bytes -> PageDirectory.parse(object, bytes));
  }

  private PageRange loadPages(
      SegmentVersion version, PageDirectory directory, int firstKey, int endKey) {
    int[] pageIndexes =
        IntStream.range(directory.findCeilingPage(firstKey), directory.getPageCount())
            .takeWhile(index -> directory.getFirstKey(index) < endKey)
            .toArray();
    int offset = pageIndexes.length == 0 ? 0 : directory.getOffset(pageIndexes[0]);
    return loader.loadRange(
        version,
        offset,
        IntStream.of(pageIndexes).map(directory::getLength).sum(),
        bytes -> {
          for (int index : pageIndexes) {
            Page.verify(
                bytes,
                directory.getOffset(index) - offset,
                directory.getLength(index),
                directory.getChecksum(index));
          }
          return new PageRange(directory, offset, bytes);
        });
  }

  private static <T> List<T> mapInParallel(int count, IntFunction<T> function) {
    Map<Integer, T> results = new ConcurrentSkipListMap<>();
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(0, count).boxed().toList(),
        PARALLELISM,
        index -> results.put(index, function.apply(index)));
    return List.copyOf(results.values());
  }
}
