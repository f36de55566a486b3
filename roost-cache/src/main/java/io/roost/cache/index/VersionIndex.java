package io.roost.cache.index;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.protocol.placement.Placement;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cached versions by segment, newest first, with this reader's role in each page. Any thread
 * may look up; the cache thread writes.
 */
public final class VersionIndex {
  private final ConcurrentHashMap<String, CachedVersion> newestVersions = new ConcurrentHashMap<>();
  private final MetadataBudget budget;

  /** Null while this reader is a replica of everything. */
  private volatile @Nullable LocalAssignment assignment;

  public VersionIndex(MetadataBudget budget) {
    this.budget = budget;
  }

  public @Nullable CachedVersion findNewest(String segment) {
    return newestVersions.get(segment);
  }

  public @Nullable CachedVersion findVersion(SegmentVersion version) {
    CachedVersion cached = newestVersions.get(version.segment());
    while (cached != null && !cached.matches(version)) {
      cached = cached.older;
    }
    return cached;
  }

  /** Returns the record of the page that starts at {@code firstKey}, if there is one. */
  public @Nullable CachedPage findPage(SegmentVersion version, int firstKey) {
    CachedVersion cached = findVersion(version);
    if (cached == null) {
      return null;
    }
    PageTable table = cached.table;
    CachedPage page = table.getPage(table.findEntry(firstKey));
    return page != null && page.firstKey == firstKey ? page : null;
  }

  /** Returns the version's record if its table omits no page of {@code firstKey..lastKey}. */
  public @Nullable CachedVersion findCovering(SegmentVersion version, int firstKey, int lastKey) {
    CachedVersion cached = findVersion(version);
    return cached != null && cached.table.coversKeys(firstKey, lastKey) ? cached : null;
  }

  /** Adds the record of a version that has none. */
  public CachedVersion addVersion(SegmentVersion version) {
    var cached = new CachedVersion(version);
    var _ = updateRoles(cached);
    newestVersions.put(version.segment(), insertVersion(findNewest(version.segment()), cached));
    updateHeapBytes(cached);
    return cached;
  }

  /**
   * Adds to the version's table the pages of {@code firstKey..lastKey}, which may be empty. If the
   * budget allows, it also adds the rest of their partitions and every partition with a role.
   */
  public void extendTable(
      CachedVersion cached, PageDirectory directory, int firstKey, int lastKey) {
    PageTable previous = cached.table;
    SegmentRoles roles = findRoles(cached.version);
    boolean hasBudget = hasTableBudget(cached.version);
    var selected = new BitSet();
    for (int i = 0; i < directory.getPageCount(); i++) {
      // A page's entry also answers for the empty keys before it.
      int startKey = i == 0 ? directory.getFirstKey(0) : directory.getLastKey(i - 1) + 1;
      int endKey = directory.getLastKey(i);
      if ((startKey <= lastKey && endKey >= firstKey)
          || previous.isPage(previous.findEntry(endKey))) {
        selected.set(i);
      } else if (roles == null) {
        selected.set(i, hasBudget);
      } else if (hasBudget) {
        Role role = roles.getRole(startKey, endKey);
        selected.set(
            i,
            role == Role.REPLICA
                || (role == Role.STANDBY && cached.includesStandbyPages)
                || (firstKey <= lastKey
                    && roles.getLastKey(endKey) >= firstKey
                    && startKey <= roles.getLastKey(lastKey)));
      }
    }
    cached.table = new PageTable(cached, directory, selected);
    assignRoles(cached.table, roles);
    updateHeapBytes(cached);
  }

  /** Removes a version that has no cached page. */
  public void removeVersion(CachedVersion cached) {
    cached.isRemoved = true;
    cached.successor = null;
    // Queued jobs may still refer to the version, and must not keep its table alive.
    cached.table = new PageTable(cached);
    updateHeapBytes(cached);
    newestVersions.compute(cached.version.segment(), (_, newest) -> unlinkRemoved(newest));
  }

  public @Nullable LocalAssignment getAssignment() {
    return assignment;
  }

  /** Sets the assignment, and returns the versions that now need {@link #updateRoles}. */
  public List<CachedVersion> setAssignment(LocalAssignment next) {
    LocalAssignment previous = assignment;
    assignment = next;
    Set<String> segments = new HashSet<>();
    boolean hasSameMembers =
        previous != null
            && addChangedRules(
                previous.getAssignment().serving(), next.getAssignment().serving(), segments)
            && addChangedRules(
                previous.getAssignment().target(), next.getAssignment().target(), segments);
    return hasSameMembers
        ? listWithOlder(
            segments.stream().map(newestVersions::get).filter(Objects::nonNull).toList())
        : listVersions();
  }

  /** Returns this reader's strongest role in any page of the version. */
  public Role getRole(SegmentVersion version) {
    SegmentRoles roles = findRoles(version);
    return roles == null
        ? Role.REPLICA
        : roles.getRole(version.object().firstKey(), version.object().lastKey());
  }

  /** Applies the assignment to the version's table, and returns whether anything changed. */
  public boolean updateRoles(CachedVersion cached) {
    SegmentRoles roles = findRoles(cached.version);
    float previousCount = cached.copyCount;
    if (roles != null) {
      ObjectDescriptor object = cached.version.object();
      int keySpan = object.lastKey() - object.firstKey() + 1;
      cached.copyCount = (float) roles.getTarget().estimateCopyCount(object.length(), keySpan);
      cached.isByRange = roles.getTarget().getRule().isByRange();
    }
    boolean hasChanged = assignRoles(cached.table, roles) || cached.copyCount != previousCount;
    for (int entry = 0; entry < cached.table.getEntryCount(); entry++) {
      CachedPage page = cached.table.getPage(entry);
      if (page != null && page.hitCount > 0 && cached.table.getRole(entry) != Role.REPLICA) {
        // Its checks have moved, and its count would keep it above the pages that replace it.
        page.hitCount = 0;
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** Charges the version's current size to the metadata budget. */
  public void updateHeapBytes(CachedVersion cached) {
    int currentBytes = cached.isRemoved ? 0 : cached.getHeapBytes();
    budget.addRecordBytes((long) currentBytes - cached.chargedHeapBytes);
    cached.chargedHeapBytes = currentBytes;
  }

  public boolean isAboveBudgetShare(double share) {
    return budget.isAboveShare(share);
  }

  /** Returns whether the budget has room for the version's whole table. */
  public boolean hasTableBudget(SegmentVersion version) {
    return budget.getFreeBytes() >= PageTable.getMaxEntryBytes(version.object());
  }

  /** Returns a view that any thread may iterate over. */
  public Iterable<CachedVersion> getNewestVersions() {
    return newestVersions.values();
  }

  public List<CachedVersion> listVersions() {
    return listWithOlder(newestVersions.values());
  }

  private static List<CachedVersion> listWithOlder(Collection<CachedVersion> newestVersions) {
    List<CachedVersion> versions = new ArrayList<>(newestVersions.size() + 16);
    for (CachedVersion newest : newestVersions) {
      for (CachedVersion cached = newest; cached != null; cached = cached.older) {
        versions.add(cached);
      }
    }
    return versions;
  }

  /** Returns null while this reader is a replica of everything. */
  public @Nullable SegmentRoles findRoles(SegmentVersion version) {
    return assignment == null
        ? null
        : assignment.getRoles(version.segment(), version.chooseLayout());
  }

  /** Returns whether any entry's role changed. It looks up each partition once. */
  private static boolean assignRoles(PageTable table, @Nullable SegmentRoles roles) {
    boolean hasChanged = false;
    Role role = Role.REPLICA;
    int lastKeyWithRole = -1;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      if (roles != null && table.getLastKey(entry) > lastKeyWithRole) {
        role = roles.getRole(table.getFirstKey(entry), table.getLastKey(entry));
        lastKeyWithRole = roles.getLastKey(table.getFirstKey(entry));
      }
      hasChanged |= table.getRole(entry) != role;
      table.setRole(entry, role);
    }
    return hasChanged;
  }

  /** Adds the segments whose rules differ, and returns whether the topologies are the same. */
  private static boolean addChangedRules(Placement previous, Placement next, Set<String> segments) {
    for (Placement placement : List.of(previous, next)) {
      for (String segment : placement.rules().keySet()) {
        if (!previous.getRule(segment).equals(next.getRule(segment))) {
          segments.add(segment);
        }
      }
    }
    return previous.topology().getId() == next.topology().getId();
  }

  private static CachedVersion insertVersion(@Nullable CachedVersion newest, CachedVersion added) {
    if (newest == null || newest.version.version() <= added.version.version()) {
      added.older = newest;
      return added;
    }
    CachedVersion newer = newest;
    while (newer.older != null && newer.older.version.version() > added.version.version()) {
      newer = newer.older;
    }
    added.older = newer.older;
    newer.older = added;
    return newest;
  }

  private static @Nullable CachedVersion unlinkRemoved(@Nullable CachedVersion newest) {
    if (newest == null || newest.isRemoved) {
      return newest == null ? null : newest.older;
    }
    CachedVersion newer = newest;
    while (newer.older != null && !newer.older.isRemoved) {
      newer = newer.older;
    }
    newer.older = newer.older == null ? null : newer.older.older;
    return newest;
  }
}
