package io.roost.writer;

import static java.util.Objects.requireNonNull;

import io.roost.client.QueryResult;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.input.InputReader;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prepares the publish of a query's result. */
public final class QueryLoad {
  private static final int POINTER_READ_PARALLELISM = 32;

  /** A started query: its ids, and the version of each operand. */
  private record Evaluation(IdSource source, Map<String, Long> versions) {}

  private QueryLoad() {}

  /**
   * Starts {@code query} on {@code client}, which must stay open until the load ends. The history
   * gets the notes {@code query} and {@code source_versions}.
   */
  public static LoadRequest createRequest(
      ObjectStore store,
      Publisher publisher,
      RoostClient client,
      String segment,
      String query,
      LoadOptions options,
      @Nullable Long expectedRowCount) {
    return prepareRequest(
        store,
        publisher,
        segment,
        query,
        options,
        expectedRowCount,
        (metadata, expression) -> queryReader(client, metadata, expression));
  }

  /** As above, but this process evaluates {@code query} from the store's objects. */
  public static LoadRequest createRequest(
      ObjectStore store,
      Publisher publisher,
      String segment,
      String query,
      LoadOptions options,
      @Nullable Long expectedRowCount) {
    return prepareRequest(
        store,
        publisher,
        segment,
        query,
        options,
        expectedRowCount,
        (_, expression) -> {
          var source = new StoreQuery(store, expression);
          return new Evaluation(source, source.getVersions());
        });
  }

  private static Evaluation queryReader(
      RoostClient client, MetadataReader metadata, Expression expression) {
    QueryResult<ResultIterator> result =
        client.iterateMembers(requireCurrentVersions(metadata, expression));
    StorageEnvironment.SYSTEM.forEachInParallel(
        result.getVersions().keySet(),
        POINTER_READ_PARALLELISM,
        operand -> checkSourceObject(metadata, result, operand));
    return new Evaluation(
        listener -> InputReader.readResult(result.getValue(), listener), result.getVersions());
  }

  private static LoadRequest prepareRequest(
      ObjectStore store,
      Publisher publisher,
      String segment,
      String query,
      LoadOptions options,
      @Nullable Long expectedRowCount,
      BiFunction<MetadataReader, Expression, Evaluation> evaluator) {
    Expression expression = Expression.parse(query);
    var metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
    LoadOptions started = publisher.startLoad(segment, options);
    Pointer target = publisher.readPointer(segment);
    Optional<VersionRecord> published =
        Optional.ofNullable(options.loadId())
            .flatMap(loadId -> metadata.findLoad(target, loadId))
            .filter(record ->
                query.equals(record.notes().get(SegmentLoader.QUERY_NOTE)) && !record.isDeleted());
    SegmentChange change;
    if (published.isPresent()) {
      // A repeated load id has its original result, although the operands may have changed since.
      change = new SegmentChange.Repeat(published.get());
    } else {
      Evaluation evaluation = evaluator.apply(metadata, expression);
      String sourceVersions =
          evaluation.versions().entrySet().stream()
              .map(entry -> entry.getKey() + "@" + entry.getValue())
              .collect(Collectors.joining(" "));
      change = new SegmentChange.Query(query, sourceVersions, evaluation.source());
    }
    return new LoadRequest(segment, change, started, expectedRowCount);
  }

  /** Throws {@code invalid_argument} unless the store has the object that the reader used. */
  private static void checkSourceObject(
      MetadataReader metadata, QueryResult<?> result, String operand) {
    long objectId = result.findObjectId(operand).orElseThrow();
    long version = result.getVersion(operand);
    Pointer pointer = readVerifiedPointer(metadata, operand);
    SegmentVersion stored =
        version > pointer.getVersion() ? null : metadata.readRecord(pointer, version).data();
    if (stored == null || stored.nonce() != objectId) {
      throw Arguments.createError(
          "the reader serves another store: it read %s@%d from object %016x, but this store has %s; pass a --reader of this store"
              .formatted(
                  operand,
                  version,
                  objectId,
                  stored == null ? "no such object" : stored.getObjectKey()));
    }
  }

  /**
   * Gives each unpinned operand its current version as a minimum. A reader may be 2 s behind, so
   * publishing {@code a OR b} as {@code a} could otherwise undo the base version's changes.
   */
  static String requireCurrentVersions(MetadataReader metadata, Expression expression) {
    Map<String, Long> versions = new ConcurrentHashMap<>();
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(0, expression.getSegmentCount())
            .filter(index -> expression.getPinnedVersion(index) == 0)
            .boxed()
            .toList(),
        POINTER_READ_PARALLELISM,
        index -> {
          String name = expression.getSegment(index);
          versions.put(
              name, Math.max(1, readOperandPointer(metadata, expression, index).getVersion()));
        });
    return expression.formatWithMinimumVersions(name -> requireNonNull(versions.get(name)));
  }

  /** Fails if a restore has lost a minimum version of the operand at {@code index}. */
  static Pointer readOperandPointer(MetadataReader metadata, Expression expression, int index) {
    Pointer pointer = readVerifiedPointer(metadata, expression.getSegment(index));
    for (long minimumVersion : expression.streamMinimumVersions(index).toArray()) {
      if (VersionGaps.mayBeSkipped(minimumVersion, pointer.getVersion())) {
        var _ = metadata.readMinimumRecord(pointer, minimumVersion);
      }
    }
    return pointer;
  }

  static Pointer readVerifiedPointer(MetadataReader metadata, String operand) {
    return new PointerVerifier(metadata, StorageEnvironment.SYSTEM.executor())
        .readServablePointer(operand)
        .pointer();
  }
}
