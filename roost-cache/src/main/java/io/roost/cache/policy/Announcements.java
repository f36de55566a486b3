package io.roost.cache.policy;

import io.roost.bitmap.Page;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;

/**
 * The operands of the sends that have been announced. Each 32 KiB of their replica pages count as
 * probed once a second, up to half of the cache in all, so an announcement displaces no page that
 * is hotter than that. Confined to the cache thread.
 */
public final class Announcements {
  /** Stands for whichever version of a segment is current. */
  public static final long CURRENT_VERSION = 0;

  private static final double HIT_RATE_PER_BYTE = 1.0 / Page.MAX_LENGTH;

  /** Pages beyond the budget take only the space of pages that nothing probes. */
  private static final double EXCESS_HIT_RATE_PER_BYTE = HIT_RATE_PER_BYTE / 1e6;

  private static final double MAX_CACHE_SHARE = 0.5;
  private static final int MAX_OPERAND_COUNT = 4096;

  /**
   * The share of the announced hits that the planner hears of. That is enough to defer a switch and
   * to warm a reader that joins, and too little to exempt the pages from {@link #MAX_CACHE_SHARE}.
   */
  private static final double REPORTED_SHARE = 0.1;

  /** A segment, and a pinned version or {@link #CURRENT_VERSION}. */
  public record Operand(String segment, long version) {}

  /** Receives each operand's reported probes of one tick. */
  public interface TickListener {
    void onTick(Operand operand, int probeCount, boolean hasExpired);
  }

  private static final class Announcement {
    int endTick;
    long chargedBytes;
    double hitRate;
    double unreportedCount;
  }

  private final Map<Operand, Announcement> announcements = new HashMap<>();
  private final CacheClock clock;
  private final EvictionQueue queue;
  private long chargedBytes;

  Announcements(CacheClock clock, EvictionQueue queue) {
    this.clock = clock;
    this.queue = queue;
  }

  /** Starts or extends an announcement, unless there are too many. The caller rates the version. */
  public void addOperand(Operand operand, int seconds) {
    if (announcements.size() < MAX_OPERAND_COUNT || announcements.containsKey(operand)) {
      Announcement announcement = announcements.computeIfAbsent(operand, _ -> new Announcement());
      announcement.endTick =
          Math.max(announcement.endTick, clock.getTick() + seconds * CacheClock.TICKS_PER_SECOND);
    }
  }

  /** Removes the expired announcements. {@code listener} must rate their versions. */
  public void runTick(TickListener listener) {
    for (Iterator<Map.Entry<Operand, Announcement>> entries = announcements.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Operand, Announcement> entry = entries.next();
      Announcement announcement = entry.getValue();
      announcement.unreportedCount +=
          REPORTED_SHARE * announcement.hitRate / CacheClock.TICKS_PER_SECOND;
      int probeCount = (int) announcement.unreportedCount;
      announcement.unreportedCount -= probeCount;
      boolean hasExpired = announcement.endTick <= clock.getTick();
      if (hasExpired) {
        chargedBytes -= announcement.chargedBytes;
        entries.remove();
      }
      listener.onTick(entry.getKey(), probeCount, hasExpired);
    }
  }

  /**
   * Sets {@link CachedVersion#announcedKeyCount} to the keys that the budget has room for. A page
   * whose {@code measuredRates} entry is higher than the announced rate takes none of it.
   */
  void updateVersion(
      CachedVersion version, IntToDoubleFunction measuredRates, IntUnaryOperator cachedLengths) {
    version.isAnnounced = false;
    version.isAnnouncedPin = false;
    version.announcedKeyCount = 0;
    if (announcements.isEmpty()) {
      return;
    }
    String segment = version.version.segment();
    Announcement announcement = announcements.get(new Operand(segment, version.version.version()));
    version.isAnnouncedPin = announcement != null;
    if (announcement == null && !version.isRetired) {
      announcement = announcements.get(new Operand(segment, CURRENT_VERSION));
    }
    if (announcement == null) {
      return;
    }
    version.isAnnounced = true;
    chargedBytes -= announcement.chargedBytes;
    announcement.chargedBytes = 0;
    announcement.hitRate = 0;
    double freeBytes = MAX_CACHE_SHARE * queue.getCapacityBytes() - chargedBytes;
    PageTable table = version.table;
    for (int entry = 0;
        entry < table.getEntryCount() && announcement.chargedBytes < freeBytes;
        entry++) {
      version.announcedKeyCount = table.getLastKey(entry) + 1;
      double hitRate = getHitRate(version, entry);
      // An omitted range is charged once its directory shows the pages.
      if (table.isPage(entry) && hitRate > measuredRates.applyAsDouble(entry)) {
        announcement.chargedBytes += cachedLengths.applyAsInt(entry);
        announcement.hitRate += hitRate;
      }
    }
    chargedBytes += announcement.chargedBytes;
  }

  /** Returns the announced probes per second of an entry of the version's table. */
  static double getHitRate(CachedVersion version, int entry) {
    PageTable table = version.table;
    if (!version.isAnnounced || table.getRole(entry) != Role.REPLICA) {
      return 0;
    }
    boolean isInBudget = table.getFirstKey(entry) < version.announcedKeyCount;
    return (isInBudget ? HIT_RATE_PER_BYTE : EXCESS_HIT_RATE_PER_BYTE) * table.getLength(entry);
  }
}
