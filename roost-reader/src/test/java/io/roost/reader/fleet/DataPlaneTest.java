package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.CacheSettings;
import io.roost.cache.LoadProgress;
import io.roost.cache.SegmentCache;
import io.roost.cache.memory.PageArena;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DataPlaneTest {
  @Test
  void newRuleAwaitsNoLoadWhileChecksQueueInAColdStart() {
    // The cache thread never runs, so every measurement stays incomplete.
    var cache =
        new SegmentCache(
            CacheSettings.of(4 << 20, 4 << 20),
            new PageArena(4 << 20),
            _ -> new CompletableFuture<>(),
            _ -> {});
    var hasCheckBacklog = new AtomicBoolean();
    DataPlane plane =
        DataPlane.of(
            cache,
            null,
            CompletableFuture.allOf(),
            hasCheckBacklog::get,
            Map::of,
            () -> 0,
            _ -> {});
    assertThat(plane.measureProgress("a")).isNotDone();

    hasCheckBacklog.set(true);
    assertThat(plane.measureProgress("a")).isCompletedWithValue(new LoadProgress(0, 0, 0));
    assertThat(plane.measureProgress(null)).isNotDone();
  }
}
