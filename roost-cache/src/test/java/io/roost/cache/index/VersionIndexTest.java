package io.roost.cache.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class VersionIndexTest {
  /** The stack of a reader's threads. */
  private static final int STACK_BYTES = 512 << 10;

  private static final int VERSION_COUNT = 35_000;

  @Test
  void addsAndRemovesTheOldestOfAsManyVersionsAsTheIndexHolds() throws Exception {
    var index = new VersionIndex(new MetadataBudget(24 << 20));
    for (int version = 2; version <= VERSION_COUNT; version++) {
      index.addVersion(createVersion(version));
    }
    var task =
        new FutureTask<>(() -> {
          CachedVersion oldest = index.addVersion(createVersion(1));
          assertThat(index.listVersions()).hasSize(VERSION_COUNT).last().isSameAs(oldest);
          index.removeVersion(oldest);
          return index.findVersion(createVersion(1));
        });
    Thread.ofPlatform().stackSize(STACK_BYTES).start(task);
    assertThat(task.get()).isNull();
    assertThat(index.listVersions()).hasSize(VERSION_COUNT - 1);
  }

  private static SegmentVersion createVersion(int version) {
    return new SegmentVersion(
        "a", version, 0, version, new ObjectDescriptor(60, 20, 16, 0, 2, 0, 15));
  }
}
