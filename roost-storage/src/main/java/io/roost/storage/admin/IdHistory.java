package io.roost.storage.admin;

import io.roost.protocol.Arguments;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.IdIndex;
import io.roost.storage.metadata.IdIndexBlock;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.TimedReplacement;
import io.roost.storage.store.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The loads of a segment that named one id, and those that concerned every id.
 *
 * @param firstVersion where the record starts. The ids of earlier updates have expired.
 * @param entries newest first
 * @param nextVersion the {@code maxVersion} of the next page, or null after the last
 * @param current the version that the page was read at
 */
public record IdHistory(
    long firstVersion, List<Entry> entries, @Nullable Long nextVersion, TaggedVersion current) {
  /** What a load did. */
  public enum Action {
    ADD,
    REMOVE,
    REPLACE,
    ROLLBACK,
    DELETE,
    /** The version may have named the id, but its ids or its record are not available. */
    UNKNOWN
  }

  /**
   * One load's effect.
   *
   * @param isSuperseded whether an event with a later time had overruled it at its publication
   */
  public record Entry(
      long version,
      Instant publishedAt,
      Action action,
      @Nullable Instant asOf,
      boolean isSuperseded,
      String loadId,
      String source,
      @Nullable String tokenName) {
    /** Returns the fields that the command line and the HTTP API report, in order. */
    public Map<String, @Nullable Object> getFields() {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      fields.put("version", version);
      fields.put("published_at", publishedAt.toString());
      fields.put("action", action.name().toLowerCase(Locale.ROOT));
      fields.put("as_of", asOf == null ? null : asOf.toString());
      fields.put("superseded", isSuperseded);
      fields.put("load_id", loadId);
      fields.put("source", source);
      fields.put("token_name", tokenName);
      return fields;
    }
  }

  /** Returns the HTTP API's response. */
  public Map<String, @Nullable Object> getFields() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("first_version", firstVersion);
    fields.put("history", entries.stream().map(Entry::getFields).toList());
    fields.put("next_cursor", nextVersion == null ? null : nextVersion.toString());
    fields.put("version", current.number());
    fields.put("version_tag", TaggedVersion.formatTag(current.tag()));
    return fields;
  }

  /** Reads the entries of the latest {@code limit} versions up to {@code maxVersion} with any. */
  public static IdHistory readPage(
      ObjectStore store,
      StorageEnvironment environment,
      String segment,
      int id,
      int limit,
      long maxVersion) {
    Arguments.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    var metadata = new MetadataReader(store, environment.createRetrier());
    Pointer pointer =
        new PointerVerifier(metadata, environment.executor())
            .readServablePointer(SegmentNames.checkName(segment))
            .getPublishedPointer();
    var index = new IdIndex(store, environment, pointer);
    long keptVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, segment);
    NavigableSet<Long> candidates = new TreeSet<>();
    environment
        .mapInParallel(
            index.listSpans(keptVersion).stream()
                .filter(span -> span.firstVersion() <= maxVersion)
                .toList(),
            IdIndex.PARALLELISM,
            span -> index.findVersions(span, id))
        .forEach(candidates::addAll);
    pointer.gaps().ranges().stream()
        .map(VersionGaps.Range::firstVersion)
        .filter(version -> version >= keptVersion && version < pointer.getVersion())
        .forEach(candidates::add);
    List<List<Entry>> matches = new ArrayList<>();
    candidates.headSet(maxVersion, true).reversed().stream()
        .gather(Gatherers.windowFixed(IdIndexBlock.MAX_VERSION_COUNT))
        .takeWhile(_ -> matches.size() <= limit)
        .forEachOrdered(versions ->
            index.readVersions(
                versions,
                batch -> {
                  batch.stream()
                      .map(version -> listEntries(version, id))
                      .filter(entries -> !entries.isEmpty())
                      .forEach(matches::add);
                  return matches.size() <= limit;
                }));
    // A collection may have deleted ids meanwhile.
    long firstVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, segment);
    matches.removeIf(entries -> entries.getFirst().version() < firstVersion);
    return new IdHistory(
        firstVersion,
        matches.stream().limit(limit).flatMap(List::stream).toList(),
        matches.size() > limit ? matches.get(limit).getFirst().version() : null,
        new TaggedVersion(pointer.getVersion(), pointer.history().getLast().getTag()));
  }

  private static List<Entry> listEntries(IdIndex.Version version, int id) {
    VersionRecord record = version.record();
    UpdateIds applied = version.ids().orElse(null);
    if (applied == null) {
      return List.of(
          new Entry(
              record.version(),
              record.publishedAt(),
              classifyVersion(record),
              TimedReplacement.findTime(record),
              false,
              record.loadId(),
              record.source(),
              TokenNames.findName(record, record.loadId()).orElse(null)));
    }
    // The combined versions of earlier releases record only the net effect of their loads.
    boolean hasLoads = !applied.loads().isEmpty();
    List<String> loadIds = hasLoads ? CombinedLoads.listLoadIds(record) : List.of(record.loadId());
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < loadIds.size(); index++) {
      UpdateIds.Load load =
          hasLoads ? applied.loads().get(index) : new UpdateIds.Load(record.source(), applied);
      int firstIndex = entries.size();
      for (boolean isAddition : List.of(true, false)) {
        for (long stamp : load.ids().listStamps(id, isAddition)) {
          entries.add(
              new Entry(
                  record.version(),
                  record.publishedAt(),
                  isAddition ? Action.ADD : Action.REMOVE,
                  stamp == 0 ? null : Events.getTime(stamp),
                  stamp != 0 && !applied.listStamps(id, isAddition).contains(stamp),
                  loadIds.get(index),
                  load.source(),
                  TokenNames.findName(record, loadIds.get(index)).orElse(null)));
        }
      }
      // The event that counts is the last of its load.
      entries
          .subList(firstIndex, entries.size())
          .sort(
              Comparator.comparing(Entry::asOf, Comparator.nullsFirst(Comparator.naturalOrder()))
                  .thenComparing(entry -> !entry.isSuperseded()));
    }
    return entries.reversed();
  }

  private static Action classifyVersion(VersionRecord record) {
    if (EventTimeState.isReplacement(record)) {
      return Action.REPLACE;
    }
    if (record.isReconstructed() || !VersionKind.OVERWRITE.matchesRecord(record)) {
      return Action.UNKNOWN;
    }
    if (record.isDeleted()) {
      return Action.DELETE;
    }
    return VersionKind.ROLLBACK.matchesRecord(record) ? Action.ROLLBACK : Action.REPLACE;
  }
}
