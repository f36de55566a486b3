package io.roost.client;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.ReplicaSelector;
import io.roost.client.rpc.Router;
import io.roost.client.rpc.Router.Route;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Splits batches by the reader that each id's single check would go to. Thread-safe.
 *
 * <p>Ids with the same candidate readers form a group. A table per expression maps chunk keys to
 * groups, so a batch costs one look-up per id and one replica selection per group.
 */
final class BatchSplitter {
  /** A table takes up to 128 KiB. */
  private static final int MAX_TABLE_COUNT = 256;

  private static final int KEY_COUNT = 1 << 16;
  private static final int ROW_LENGTH = 1 << 8;

  /**
   * One reader's share of a batch.
   *
   * @param indexes the index in the batch of each of {@code ids}
   */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  record Part(Endpoint endpoint, int[] ids, char[] indexes) {}

  private final Router router;
  private final Map<TrackedExpression, GroupTable> tables = new ConcurrentHashMap<>();

  BatchSplitter(Router router) {
    this.router = router;
  }

  /** Returns at least two parts, or none if one reader should get all of {@code ids}. */
  List<Part> splitBatch(TrackedExpression tracked, int[] ids, long nowNanos) {
    Placement placement = router.getRoutedPlacement();
    if (ids.length < 2 || placement.topology().getMemberCount() < 2) {
      return List.of();
    }
    // Read first, so that a concurrent change leaves a table that the next batch replaces.
    int[] layouts = tracked.getLayouts();
    SegmentPlacement[] operands = tracked.locateOperands(placement);
    if (getLastKey(operands, 0) == KEY_COUNT - 1) {
      return List.of();
    }
    GroupTable table = getTable(tracked, placement, layouts, operands);
    List<Endpoint> endpoints = new ArrayList<>();
    char[] partIndexes = new char[ids.length];
    // The part's index plus 1, or 0 until the batch has an id of that group.
    char[] partNumbersByGroup = new char[0];
    for (int i = 0; i < ids.length; i++) {
      int group = table.getGroup(ids[i] >>> 16);
      if (group >= partNumbersByGroup.length) {
        partNumbersByGroup = Arrays.copyOf(partNumbersByGroup, 2 * group + 1);
      }
      if (partNumbersByGroup[group] == 0) {
        Endpoint endpoint =
            router.selectFirstEndpoint(new Route(tracked::locateOperands, ids[i]), nowNanos);
        if (!endpoints.contains(endpoint)) {
          endpoints.add(endpoint);
        }
        partNumbersByGroup[group] = (char) (endpoints.indexOf(endpoint) + 1);
      }
      partIndexes[i] = (char) (partNumbersByGroup[group] - 1);
    }
    return endpoints.size() == 1 ? List.of() : createParts(endpoints, ids, partIndexes);
  }

  private static List<Part> createParts(List<Endpoint> endpoints, int[] ids, char[] partIndexes) {
    int[] counts = new int[endpoints.size()];
    for (char partIndex : partIndexes) {
      counts[partIndex]++;
    }
    Part[] parts = new Part[counts.length];
    Arrays.setAll(parts, i -> new Part(endpoints.get(i), new int[counts[i]], new char[counts[i]]));
    for (int i = ids.length - 1; i >= 0; i--) {
      Part part = parts[partIndexes[i]];
      int indexInPart = --counts[partIndexes[i]];
      part.ids[indexInPart] = ids[i];
      part.indexes[indexInPart] = (char) i;
    }
    return List.of(parts);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the rules would cost more than a batch.
  private GroupTable getTable(
      TrackedExpression tracked, Placement placement, int[] layouts, SegmentPlacement[] operands) {
    GroupTable table = tables.get(tracked);
    if (table == null || table.placement != placement || !Arrays.equals(table.layouts, layouts)) {
      if (tables.size() >= MAX_TABLE_COUNT) {
        tables.clear();
      }
      table = new GroupTable(placement, layouts, operands);
      tables.put(tracked, table);
    }
    return table;
  }

  /** Returns the last chunk key that shares its partition with {@code key} in every operand. */
  private static int getLastKey(SegmentPlacement[] operands, int key) {
    int lastKey = KEY_COUNT - 1;
    for (SegmentPlacement operand : operands) {
      lastKey = Math.min(lastKey, operand.getLastKey(key));
    }
    return lastKey;
  }

  /** Filled on demand. Entries are read without the lock, since each is 0 or final. */
  private static final class GroupTable {
    final Placement placement;
    final int[] layouts;

    private final SegmentPlacement[] operands;
    private final char[][] rows = new char[KEY_COUNT / ROW_LENGTH][];
    private final Map<List<Integer>, Integer> groupsByCandidates = new HashMap<>();

    GroupTable(Placement placement, int[] layouts, SegmentPlacement[] operands) {
      this.placement = placement;
      this.layouts = layouts;
      this.operands = operands;
    }

    int getGroup(int key) {
      char[] row = rows[key >>> 8];
      int group = row == null ? 0 : row[key & (ROW_LENGTH - 1)];
      return group != 0 ? group : fillPartition(key);
    }

    private synchronized int fillPartition(int key) {
      int group =
          groupsByCandidates.computeIfAbsent(
              ReplicaSelector.listCandidates(operands, key << 16),
              candidates -> groupsByCandidates.size() + 1);
      if (rows[key >>> 8] == null) {
        rows[key >>> 8] = new char[ROW_LENGTH];
      }
      int firstKey = key & -ROW_LENGTH;
      int endIndex = Math.min(ROW_LENGTH, getLastKey(operands, key) + 1 - firstKey);
      Arrays.fill(rows[key >>> 8], key - firstKey, endIndex, (char) group);
      return group;
    }
  }
}
