package io.roost.writer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.roost.client.QueryResult;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.TimedReplacement;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.input.InputReader;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prepares the publish of a query's result. */
public final class QueryLoad {
  private static final int POINTER_READ_PARALLELISM = 32;
  private static final int HISTORY_READ_PARALLELISM = 8;
  private static final Pattern SOURCE_VERSION = Pattern.compile("(\\S+)@(\\d+)");

  /** A started query: its ids, and the version of each operand. */
  private record Evaluation(IdSource source, Map<String, TaggedVersion> versions) {}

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

  /**
   * Gives a dated freeze without a load id or a base one that all of its repeats share. Otherwise a
   * repeat would evaluate later operands, and a tie in time would unite both results. After a
   * version without an event time, such as a deletion, the freeze is a new load.
   */
  public static LoadOptions resolveLoadId(
      Publisher publisher,
      String segment,
      String query,
      @Nullable Instant asOf,
      LoadOptions options) {
    if (asOf == null || options.loadId() != null || options.baseVersion() != null) {
      return options;
    }
    Pointer pointer = publisher.readPointer(segment);
    // Under the derived id, this refusal would outlast the policy change that it advises.
    if (!pointer.policy().usesEventTime()) {
      throw TimedReplacement.createPolicyError(segment);
    }
    long baseVersion = EventTimeState.of(pointer, asOf).baseVersion();
    String identity = baseVersion + " " + Events.createStamp(asOf, false) + " " + query;
    return options.withLoadId("freeze-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }

  /** Fails as a reader does unless {@code store} meets the constraints in {@code expression}. */
  public static void checkConstraints(ObjectStore store, Expression expression) {
    var metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
    var _ = requireCurrentVersions(metadata, expression);
  }

  /** Returns the current version of {@code segment}, if its history has all {@code versions}. */
  public static TaggedVersion findDescendant(
      ObjectStore store, String segment, List<TaggedVersion> versions) {
    var metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
    Pointer pointer = readVerifiedPointer(metadata, segment);
    StorageEnvironment.SYSTEM.forEachInParallel(
        versions, HISTORY_READ_PARALLELISM, saved -> checkSavedVersion(metadata, pointer, saved));
    VersionRecord current = metadata.readRecord(pointer, pointer.getVersion());
    return new TaggedVersion(current.version(), current.getTag());
  }

  /** Returns the version of each operand that the freeze of {@code record} has read. */
  public static Map<String, Long> parseSourceVersions(VersionRecord record) {
    return SOURCE_VERSION
        .matcher(record.notes().getOrDefault(VersionKind.SOURCE_VERSIONS_NOTE, ""))
        .results()
        .collect(Collectors.toMap(match -> match.group(1), match -> Long.valueOf(match.group(2))));
  }

  private static Evaluation queryReader(
      RoostClient client, MetadataReader metadata, Expression expression) {
    QueryResult<ResultIterator> result =
        client.iterateMembers(requireCurrentVersions(metadata, expression));
    Map<String, TaggedVersion> versions = result.getTaggedVersions();
    StorageEnvironment.SYSTEM.forEachInParallel(
        versions.entrySet(),
        POINTER_READ_PARALLELISM,
        entry -> checkSourceObject(metadata, entry.getKey(), entry.getValue()));
    return new Evaluation(
        listener -> InputReader.readResult(result.getValue(), listener), versions);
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
        Optional.ofNullable(options.getLoadName())
            .flatMap(name -> publisher.findLoad(target, name))
            .filter(record ->
                query.equals(record.notes().get(SegmentLoader.QUERY_NOTE))
                    && record.notes().containsKey(VersionKind.SOURCE_VERSIONS_NOTE)
                    && !record.isDeleted());
    SegmentChange change;
    if (published.isPresent()) {
      // A repeated load id has its original result, although the operands may have changed since.
      change = new SegmentChange.Repeat(published.get());
    } else {
      Evaluation evaluation = evaluator.apply(metadata, expression);
      String sourceVersions =
          evaluation.versions().entrySet().stream()
              .map(entry -> entry.getKey() + "@" + entry.getValue().number())
              .collect(Collectors.joining(" "));
      change = new SegmentChange.Query(query, sourceVersions, evaluation.source());
    }
    return new LoadRequest(segment, change, started, expectedRowCount);
  }

  /** Throws {@code invalid_argument} unless the store has the object that the reader used. */
  private static void checkSourceObject(
      MetadataReader metadata, String operand, TaggedVersion served) {
    long version = served.number();
    Pointer pointer = readVerifiedPointer(metadata, operand);
    SegmentVersion stored =
        version > pointer.getVersion() ? null : metadata.readRecord(pointer, version).data();
    if (stored == null || stored.nonce() != served.tag()) {
      throw Arguments.createError(
          "the reader serves another store: it read %s@%d from object %016x, but this store has %s; pass a --reader of this store"
              .formatted(
                  operand,
                  version,
                  served.tag(),
                  stored == null ? "no such object" : stored.getObjectKey()));
    }
  }

  /**
   * Gives each unpinned operand its current version as a minimum. A reader may be 2 s behind, so
   * publishing {@code a OR b} as {@code a} could otherwise undo the base version's changes. The
   * expression's own constraints are checked here, against the store that receives the result.
   */
  static String requireCurrentVersions(MetadataReader metadata, Expression expression) {
    Map<String, String> constraints = new ConcurrentHashMap<>();
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(0, expression.getSegmentCount()).boxed().toList(),
        POINTER_READ_PARALLELISM,
        index -> {
          long version = resolveOperand(metadata, expression, index).version();
          constraints.put(
              expression.getSegment(index),
              (expression.getPinnedVersion(index) == 0 ? "@>=" : "@") + version);
        });
    return expression.formatWithConstraints(name -> requireNonNull(constraints.get(name)));
  }

  /** Returns an operand's pinned or current record, if the history has its saved versions. */
  static VersionRecord resolveOperand(MetadataReader metadata, Expression expression, int index) {
    String segment = expression.getSegment(index);
    Pointer pointer = readVerifiedPointer(metadata, segment);
    if (pointer.getVersion() == 0) {
      throw MetadataReader.createNotFoundError(segment);
    }
    for (TaggedVersion saved : expression.getSavedVersions(index)) {
      checkSavedVersion(metadata, pointer, saved);
    }
    long pinned = expression.getPinnedVersion(index);
    return metadata.readRecord(pointer, pinned == 0 ? pointer.getVersion() : pinned);
  }

  private static void checkSavedVersion(
      MetadataReader metadata, Pointer pointer, TaggedVersion saved) {
    if (saved.tag() != TaggedVersion.NO_TAG
        || saved.number() > pointer.getVersion()
        || VersionGaps.mayBeSkipped(saved.number(), pointer.getVersion())) {
      saved.checkTag(
          pointer.segment(), metadata.readMinimumRecord(pointer, saved.number()).getTag());
    }
  }

  static Pointer readVerifiedPointer(MetadataReader metadata, String operand) {
    return new PointerVerifier(metadata, StorageEnvironment.SYSTEM.executor())
        .readServablePointer(operand)
        .pointer();
  }
}
