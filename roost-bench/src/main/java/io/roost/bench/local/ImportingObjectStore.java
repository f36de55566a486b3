package io.roost.bench.local;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SetExpression.Operation;
import io.roost.devstore.StoreImporter;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.storage.ObjectKey;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * Fills a test store's data directory without HTTP requests, whose CPU time is most of a small
 * segment's load. Segment objects become files at once, and cannot be read back. Metadata stays in
 * memory until {@link #importMetadata}, and keeps its ETags and times, which the catalog records.
 */
final class ImportingObjectStore extends InterceptingObjectStore {
  private final StoreImporter importer;
  private final Map<String, SortedMap<Integer, byte[]>> partsByDataKey = new ConcurrentHashMap<>();

  ImportingObjectStore(StoreImporter importer) {
    super(
        new InMemoryObjectStore(InstantSource.tick(InstantSource.system(), Duration.ofSeconds(1))));
    this.importer = importer;
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    return isData(key) ? importData(key, List.of(content)) : super.put(key, content, condition);
  }

  @Override
  public String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    if (!isData(key)) {
      return super.uploadPart(key, uploadId, partNumber, content, length);
    }
    partsByDataKey
        .computeIfAbsent(key, _ -> new ConcurrentSkipListMap<>())
        .put(partNumber, Arrays.copyOf(content, length));
    return "part-" + partNumber;
  }

  @Override
  public void completeUpload(String key, String uploadId, List<String> partEtags) {
    if (isData(key)) {
      importData(key, List.copyOf(requireNonNull(partsByDataKey.remove(key)).values()));
      abortUpload(key, uploadId);
    } else {
      super.completeUpload(key, uploadId, partEtags);
    }
  }

  private static boolean isData(String key) {
    return key.startsWith(ObjectKey.PREFIX);
  }

  private String importData(String key, List<byte[]> parts) {
    return '"' + importer.importObject(getPath(key), parts, null, getStoreTime()) + '"';
  }

  /** Call this once, after the publisher has been closed. */
  void importMetadata() {
    list("").parallelStream()
        .forEach(summary ->
            importer.importObject(
                getPath(summary.key()),
                List.of(get(summary.key()).orElseThrow().content()),
                summary.etag().replace("\"", ""),
                summary.lastModified()));
  }

  private static String getPath(String key) {
    return LocalCluster.BUCKET + "/" + key;
  }
}
