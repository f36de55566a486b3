package io.roost.reader.fill;

import io.roost.cache.disk.DiskSettings;
import io.roost.cache.disk.DiskStatistics;
import io.roost.cache.disk.DiskTier;
import io.roost.cache.disk.FillEnvironment;
import io.roost.cache.load.PageSource;
import io.roost.cache.peer.BufferAllocator;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.system.TimeSlice;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Connects a reader to its optional {@link DiskTier}. Without one, it wraps nothing. */
public final class ReaderDisk implements AutoCloseable {
  private final @Nullable DiskTier tier;

  public ReaderDisk(@Nullable DiskSettings settings, BufferAllocator allocator) {
    tier =
        settings == null ? null : new DiskTier(settings, allocator, TimeSlice::requestShortSlice);
  }

  public PageSource wrapSource(PageSource fallback, boolean writesThrough) {
    return tier == null ? fallback : tier.wrapSource(fallback, writesThrough);
  }

  public ScanFetcher wrapScanFetcher(ScanFetcher fallback) {
    return tier == null ? fallback : fallback.withTier(tier::readBytes);
  }

  public void startFill(PageSource source, FillEnvironment environment, LongUnaryOperator pauses) {
    if (tier != null) {
      tier.startFill(source, environment, pauses);
    }
  }

  public void onSegmentChange(String segment) {
    if (tier != null) {
      tier.onSegmentChange(segment);
    }
  }

  public @Nullable DiskStatistics getStatistics() {
    return tier == null ? null : tier.getStatistics();
  }

  @Override
  public void close() {
    if (tier != null) {
      tier.close();
    }
  }
}
