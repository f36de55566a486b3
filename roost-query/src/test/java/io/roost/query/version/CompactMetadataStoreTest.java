package io.roost.query.version;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CompactMetadataStoreTest {
  private static final int NOTE_BYTES = 1_000_000;
  private static final List<String> SEGMENTS =
      IntStream.range(0, 64).mapToObj(index -> "s" + index).toList();

  private final ObjectStore bucket = new InMemoryObjectStore();
  private final Set<String> blockedKeys = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  @BeforeEach
  void writePointers() {
    for (String segment : SEGMENTS) {
      var record =
          new VersionRecord(
              segment, 1, null, "load", Instant.EPOCH, "", Map.of("query", "x".repeat(NOTE_BYTES)));
      bucket.put(
          Pointer.getKey(segment),
          Pointer.createInitial(segment).withVersion(record).encode(),
          WriteCondition.NONE);
    }
  }

  @AfterEach
  void releaseResponses() {
    release.complete(true);
  }

  @Test
  void pendingHistoryReadsRetainNoNotes() {
    try (var resolver =
        new VersionResolver(bucket, blockResponses(VersionRecord.PREFIX), _ -> {})) {
      long initialBytes = measureUsedHeap();
      for (String segment : SEGMENTS) {
        waitUntil(() -> {
          resolver.pollCatalog();
          var _ = resolver.resolveSegment(segment);
          return blockedKeys.contains(VersionRecord.getKey(segment, 1));
        });
      }

      assertThat((measureUsedHeap() - initialBytes) / SEGMENTS.size()).isLessThan(NOTE_BYTES / 3);
    }
  }

  @Test
  void keepsTheNoteThatSparesTheVerifierAListing() {
    var record =
        new VersionRecord(
            "vip", 1, null, "load", Instant.EPOCH, "", Map.of(HistoryLinks.NOTE, "0 0"));
    bucket.put(
        Pointer.getKey("vip"),
        Pointer.createInitial("vip").withVersion(record).encode(),
        WriteCondition.NONE);

    Pointer pointer =
        new MetadataReader(new CompactMetadataStore(bucket)).readPointer("vip").pointer();

    assertThat(pointer.history().getLast().mayHaveUnrecordedSuccessor()).isFalse();
  }

  @Test
  void boundsTheBodiesThatAreReceivedAtOnce() throws InterruptedException {
    var store = new CompactMetadataStore(blockResponses(Pointer.getKey("s")));
    bucket.put(Pointer.getKey("tiny"), Pointer.createInitial("tiny").encode(), WriteCondition.NONE);
    List<Thread> reads =
        SEGMENTS.stream()
            .map(segment -> Thread.startVirtualThread(() -> store.get(Pointer.getKey(segment))))
            .toList();
    waitUntil(() ->
        blockedKeys.size() >= CompactMetadataStore.MAX_RESERVED_BYTES / NOTE_BYTES
            && reads.stream().allMatch(read -> read.getState() == Thread.State.WAITING));

    assertThat(blockedKeys).hasSize(CompactMetadataStore.MAX_RESERVED_BYTES / NOTE_BYTES);
    assertThat(store.get(Pointer.getKey("tiny"))).isPresent();
    releaseResponses();
    for (Thread read : reads) {
      read.join();
    }
    assertThat(blockedKeys).hasSameSizeAs(SEGMENTS);
  }

  private ObjectStore blockResponses(String keyPrefix) {
    return new InterceptingObjectStore(bucket) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        T response = request.get();
        if (key.startsWith(keyPrefix)) {
          blockedKeys.add(key);
          release.join();
        }
        return response;
      }
    };
  }

  private static long measureUsedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
