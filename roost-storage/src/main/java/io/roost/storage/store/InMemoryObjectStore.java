package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.utils.Md5Utils;

/** A deterministic store on the heap with S3's semantics, for tests and simulations. */
public final class InMemoryObjectStore implements ObjectStore {
  private record Upload(PendingUpload summary, Map<Integer, byte[]> parts) {}

  private final InstantSource clock;
  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
  private final Map<String, Upload> uploads = new LinkedHashMap<>();
  private long uploadCount;
  private @Nullable SplittableRandom pageRandom;

  public InMemoryObjectStore() {
    this(InstantSource.system());
  }

  public InMemoryObjectStore(InstantSource clock) {
    this.clock = clock;
  }

  /**
   * Gives each page of a listing a random length, which may be 0, and lets a page that has keys
   * report the end too early. Returns this store.
   */
  public synchronized InMemoryObjectStore enableShortPages(long seed) {
    pageRandom = new SplittableRandom(seed);
    return this;
  }

  public synchronized void disableShortPages() {
    pageRandom = null;
  }

  @Override
  public String getUrl() {
    return "memory://";
  }

  @Override
  public synchronized Optional<StoredObject> get(String key) {
    return Optional.ofNullable(objects.get(key)).map(InMemoryObjectStore::copyObject);
  }

  @Override
  public synchronized ConditionalRead getIfChanged(String key, String etag) {
    StoredObject object = objects.get(key);
    if (object == null) {
      return new ConditionalRead.Missing();
    }
    return object.etag().equals(etag) ? new ConditionalRead.Unchanged() : copyObject(object);
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    byte[] content = getContent(key);
    long end = offset + destination.byteSize();
    if (end > content.length) {
      throw new StoreException(Kind.INVALID_RANGE, key + " ends before offset " + end);
    }
    destination.copyFrom(MemorySegment.ofArray(content).asSlice(offset, destination.byteSize()));
  }

  @Override
  public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
    String digest = HexFormat.of().formatHex(Md5Utils.computeMD5Hash(getContent(key)));
    HeadObjectResponse head = HeadObjectResponse.builder().eTag(digest).build();
    return ObjectChecksum.fromHead(head, _ -> head);
  }

  @Override
  public InputStream openStream(String key) {
    return new ByteArrayInputStream(getContent(key));
  }

  @Override
  public synchronized String put(String key, byte[] content, WriteCondition condition) {
    StoredObject current = objects.get(key);
    String expectedEtag = condition.expectedEtag();
    if ((condition.mustBeAbsent() && current != null)
        || (expectedEtag != null && (current == null || !current.etag().equals(expectedEtag)))) {
      throw new StoreException(Kind.PRECONDITION_FAILED, key + " does not meet " + condition);
    }
    String etag = computeEtag(content);
    objects.put(key, new StoredObject(content.clone(), etag, clock.instant()));
    return etag;
  }

  @Override
  public synchronized void delete(String key) {
    objects.remove(key);
  }

  @Override
  public synchronized ListPage listPage(
      String prefix, String startAfter, String continuationToken) {
    // A token is the first key of its page.
    String start = Collections.max(List.of(prefix, startAfter + '\0', continuationToken));
    List<ObjectSummary> page = new ArrayList<>();
    for (var entry : objects.tailMap(start).entrySet()) {
      if (!entry.getKey().startsWith(prefix) || page.size() > ListPage.MAX_KEY_COUNT) {
        break;
      }
      StoredObject object = entry.getValue();
      page.add(
          new ObjectSummary(
              entry.getKey(), object.content().length, object.etag(), object.lastModified()));
    }
    int keyCount = Math.min(page.size(), ListPage.MAX_KEY_COUNT);
    boolean endsEarly = false;
    if (pageRandom != null) {
      keyCount = pageRandom.nextInt(keyCount + 1);
      endsEarly = keyCount > 0 && pageRandom.nextBoolean();
    }
    return new ListPage(
        page.subList(0, keyCount),
        endsEarly || keyCount == page.size() ? "" : page.get(keyCount).key());
  }

  @Override
  public Instant getStoreTime() {
    return clock.instant();
  }

  @Override
  public synchronized String createUpload(String key) {
    String uploadId = "upload-" + ++uploadCount;
    uploads.put(
        uploadId, new Upload(new PendingUpload(key, uploadId, clock.instant()), new HashMap<>()));
    return uploadId;
  }

  @Override
  public synchronized String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    byte[] part = Arrays.copyOf(content, length);
    getUpload(key, uploadId).parts().put(partNumber, part);
    return computeEtag(part);
  }

  @Override
  public synchronized void completeUpload(String key, String uploadId, List<String> partEtags) {
    Upload upload = getUpload(key, uploadId);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (int partNumber = 1; partNumber <= partEtags.size(); partNumber++) {
      byte[] part = upload.parts().get(partNumber);
      if (part == null || !computeEtag(part).equals(partEtags.get(partNumber - 1))) {
        throw new StoreException(Kind.REJECTED, "invalid part " + partNumber + " of " + key);
      }
      content.writeBytes(part);
    }
    put(key, content.toByteArray(), WriteCondition.NONE);
    uploads.remove(uploadId);
  }

  @Override
  public synchronized void abortUpload(String key, String uploadId) {
    uploads.remove(uploadId);
  }

  @Override
  public synchronized List<PendingUpload> listUploads(String prefix) {
    return uploads.values().stream()
        .map(Upload::summary)
        .filter(upload -> upload.key().startsWith(prefix))
        .toList();
  }

  /** Does nothing, so that components that each close their store can share one instance. */
  @Override
  public void close() {}

  private synchronized byte[] getContent(String key) {
    StoredObject object = objects.get(key);
    if (object == null) {
      throw new StoreException(Kind.NOT_FOUND, key + " does not exist");
    }
    return object.content();
  }

  private Upload getUpload(String key, String uploadId) {
    Upload upload = uploads.get(uploadId);
    if (upload == null) {
      throw new StoreException(Kind.NOT_FOUND, key + " has no upload " + uploadId);
    }
    return upload;
  }

  private static StoredObject copyObject(StoredObject object) {
    return new StoredObject(object.content().clone(), object.etag(), object.lastModified());
  }

  private static String computeEtag(byte[] content) {
    return "\"" + UUID.nameUUIDFromBytes(content) + "\"";
  }
}
