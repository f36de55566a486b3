package io.roost.storage.store;

import io.roost.storage.VirtualThreads;
import io.roost.storage.store.StoreException.Kind;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents several test store processes as one store, with no proxy in the data path.
 *
 * <p>Every key has one primary shard, which alone decides whether the object exists, so conditional
 * writes stay atomic. Keys under {@code data/} are hashed whole. Other keys are hashed by their
 * first component, so that listing one of those directories is one request.
 *
 * <p>One machine cannot serve a hot object at S3's bandwidth, so multipart objects are striped.
 * Part 1 becomes the object on the primary shard, and part n is stored on the shard n - 1 after it
 * as {@code "KEY stripe=n-1"}. An empty marker {@code "KEY length=N"}, which sorts directly after
 * the key, gives listings the total length. Stripes and marker are written before the primary
 * object and deleted after it. A marker of Roost's own without its primary object is listed as an
 * empty object, so that a collector finishes an interrupted delete. This relies on what {@link
 * UploadStream} guarantees: a fixed part length and a key that is never reused.
 */
final class ShardedObjectStore implements ObjectStore {
  private static final int STRIPE_LENGTH = UploadStream.PART_LENGTH;
  private static final String HASHED_PREFIX = "data/";
  private static final List<String> COLLECTED_PREFIXES =
      List.of(HASHED_PREFIX, "catalog/snapshots/");
  private static final String STRIPE_MARKER = " stripe=";
  private static final String LENGTH_MARKER = " length=";
  private static final Duration CLOCK_COMPARISON_INTERVAL = Duration.ofSeconds(30);
  private static final Thread UNSTARTED_THREAD = VirtualThreads.createUnstarted(() -> {});

  /** The part of a ranged read that one shard serves. */
  private record StripeRange(
      ObjectStore shard, String key, long offset, long length, long destinationOffset) {
    MemorySegment getSlice(MemorySegment destination) {
      return destination.asSlice(destinationOffset, length);
    }
  }

  /** The shard whose clock was the earliest when it showed {@code time}. */
  private record EarliestClock(ObjectStore shard, Instant time) {}

  private final List<ObjectStore> shards;
  private volatile @Nullable EarliestClock earliestClock;

  ShardedObjectStore(List<ObjectStore> shards) {
    this.shards = List.copyOf(shards);
  }

  @Override
  public String getEndpoint() {
    return shards.getFirst().getEndpoint();
  }

  @Override
  public String getUrl() {
    return shards.getFirst().getUrl();
  }

  @Override
  public Optional<StoredObject> get(String key) {
    return getPrimary(key).get(key).map(object -> appendStripes(key, object));
  }

  @Override
  public Optional<StoredObject> get(String key, LongConsumer lengthListener) {
    return getPrimary(key).get(key, lengthListener).map(object -> appendStripes(key, object));
  }

  @Override
  public ConditionalRead getIfChanged(String key, String etag) {
    ConditionalRead result = getPrimary(key).getIfChanged(key, etag);
    return result instanceof StoredObject object ? appendStripes(key, object) : result;
  }

  private StoredObject appendStripes(String key, StoredObject object) {
    if (object.content().length != STRIPE_LENGTH) {
      return object;
    }
    byte[] content = new byte[Math.toIntExact(Math.max(readLength(key), STRIPE_LENGTH))];
    getRange(key, 0, MemorySegment.ofArray(content));
    return new StoredObject(content, object.etag(), object.lastModified());
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    forEachStripe(
        key,
        offset,
        destination.byteSize(),
        destination.isAccessibleBy(UNSTARTED_THREAD),
        range -> range.shard().getRange(range.key(), range.offset(), range.getSlice(destination)));
  }

  @Override
  public RangeResponse openRange(String key, long offset, long length) {
    Map<StripeRange, RangeResponse> parts = new ConcurrentHashMap<>();
    var response =
        new RangeResponse() {
          @Override
          public void readBody(MemorySegment destination) {
            parts.forEach((range, part) -> part.readBody(range.getSlice(destination)));
          }

          @Override
          public void close() {
            parts.values().forEach(RangeResponse::close);
          }
        };
    try {
      forEachStripe(
          key,
          offset,
          length,
          true,
          range ->
              parts.put(
                  range, range.shard().openRange(range.key(), range.offset(), range.length())));
    } catch (RuntimeException failure) {
      response.close();
      throw failure;
    }
    return response;
  }

  private void forEachStripe(
      String key, long offset, long length, boolean isParallel, Consumer<StripeRange> request) {
    int firstStripe = (int) (offset / STRIPE_LENGTH);
    int stripeCount = countStripes(offset + length) - firstStripe;
    if (stripeCount > 1 && isParallel) {
      ParallelRequests.callAll(
          stripeCount,
          i -> {
            requestStripe(key, firstStripe + i, offset, length, request);
            return true;
          });
    } else {
      for (int i = 0; i < stripeCount; i++) {
        requestStripe(key, firstStripe + i, offset, length, request);
      }
    }
  }

  /** Requests the part of the range at {@code offset} that lies in one stripe. */
  private void requestStripe(
      String key, int stripe, long offset, long length, Consumer<StripeRange> request) {
    long stripeStart = (long) stripe * STRIPE_LENGTH;
    long start = Math.max(offset, stripeStart);
    long partLength = Math.min(offset + length, stripeStart + STRIPE_LENGTH) - start;
    try {
      request.accept(
          new StripeRange(
              getShard(key, stripe),
              getStripeKey(key, stripe),
              start - stripeStart,
              partLength,
              start - offset));
    } catch (StoreException failure) {
      if (stripe == 0 || failure.getKind() != Kind.NOT_FOUND) {
        throw failure;
      }
      // An object written by a single PUT is not striped.
      request.accept(new StripeRange(getPrimary(key), key, start, partLength, start - offset));
    }
  }

  @Override
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
  public InputStream openStream(String key) {
    int stripeCount = countStripes(readLength(key));
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int nextStripe;

          @Override
          public boolean hasMoreElements() {
            return nextStripe < stripeCount;
          }

          @Override
          public InputStream nextElement() {
            int stripe = nextStripe++;
            return getShard(key, stripe).openStream(getStripeKey(key, stripe));
          }
        });
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    return getPrimary(key).put(key, content, condition);
  }

  @Override
  public void delete(String key) {
    getPrimary(key).delete(key);
    // The marker is deleted last, so a retry still finds it.
    if (!getPrimary(key).list(key + LENGTH_MARKER).isEmpty()) {
      deleteStripes(key);
    }
  }

  private void deleteStripes(String key) {
    ParallelRequests.callAll(
        shards.size(), i -> deleteByPrefix(shards.get(i), key + STRIPE_MARKER));
    deleteByPrefix(getPrimary(key), key + LENGTH_MARKER);
  }

  private static int deleteByPrefix(ObjectStore shard, String prefix) {
    List<ObjectSummary> objects = shard.list(prefix);
    objects.forEach(object -> shard.delete(object.key()));
    return objects.size();
  }

  /** A token is the last key of the previous page. Each shard must report its end correctly. */
  @Override
  public ListPage listPage(String prefix, String startAfter, String continuationToken) {
    return listShards(prefix, continuationToken.isEmpty() ? startAfter : continuationToken);
  }

  private ListPage listShards(String prefix, String startAfter) {
    if (prefix.contains("/") && !prefix.startsWith(HASHED_PREFIX)) {
      return listShard(getPrimary(prefix), prefix, startAfter);
    }
    List<ListPage> pages =
        ParallelRequests.callAll(shards.size(), i -> listShard(shards.get(i), prefix, startAfter));
    // Past the end of the shortest truncated page, keys of that shard could be missing.
    Optional<String> lastKey =
        pages.stream()
            .filter(ListPage::isTruncated)
            .map(ListPage::continuationToken)
            .min(Comparator.naturalOrder());
    return new ListPage(
        pages.stream()
            .flatMap(page -> page.objects().stream())
            .filter(object -> lastKey.isEmpty() || object.key().compareTo(lastKey.get()) <= 0)
            .sorted(Comparator.comparing(ObjectSummary::key))
            .toList(),
        lastKey.orElse(""));
  }

  /** Lists one shard, hiding stripes and applying length markers. */
  private static ListPage listShard(ObjectStore shard, String prefix, String startAfter) {
    List<ObjectSummary> objects = new ArrayList<>();
    ListPage page = shard.listPage(prefix, startAfter, "");
    while (true) {
      page.objects().forEach(entry -> addEntry(objects, entry, startAfter));
      // The marker of a page's last entry would be on the next page.
      if (!page.isTruncated()
          || (!objects.isEmpty() && objects.getLast().length() != STRIPE_LENGTH)) {
        return new ListPage(objects, page.isTruncated() ? objects.getLast().key() : "");
      }
      page = shard.listPage(prefix, startAfter, page.continuationToken());
    }
  }

  private static void addEntry(
      List<ObjectSummary> objects, ObjectSummary entry, String startAfter) {
    int markerIndex = entry.key().indexOf(LENGTH_MARKER);
    if (markerIndex < 0) {
      if (!entry.key().contains(STRIPE_MARKER)) {
        objects.add(entry);
      }
      return;
    }
    String key = entry.key().substring(0, markerIndex);
    if (!objects.isEmpty() && objects.getLast().key().equals(key)) {
      ObjectSummary object = objects.removeLast();
      long length = Long.parseLong(entry.key().substring(markerIndex + LENGTH_MARKER.length()));
      objects.add(new ObjectSummary(key, length, object.etag(), object.lastModified()));
    } else if (key.compareTo(startAfter) > 0
        && COLLECTED_PREFIXES.stream().anyMatch(key::startsWith)) {
      objects.add(new ObjectSummary(key, 0, entry.etag(), entry.lastModified()));
    }
  }

  /**
   * Reads the earliest clock, which overstates no object's age. Every publish calls this, so the
   * other shards are read only when that clock has moved by {@link #CLOCK_COMPARISON_INTERVAL}.
   */
  @Override
  public Instant getStoreTime() {
    EarliestClock known = earliestClock;
    if (known != null) {
      Instant time = known.shard().getStoreTime();
      if (Duration.between(known.time(), time).abs().compareTo(CLOCK_COMPARISON_INTERVAL) < 0) {
        return time;
      }
    }
    List<Instant> times =
        ParallelRequests.callAll(shards.size(), i -> shards.get(i).getStoreTime());
    Instant earliest = Collections.min(times);
    earliestClock = new EarliestClock(shards.get(times.indexOf(earliest)), earliest);
    return earliest;
  }

  @Override
  public String createUpload(String key) {
    return getPrimary(key).createUpload(key);
  }

  /** Returns the length in place of a stripe's ETag, which is all that completion needs. */
  @Override
  public String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    if (length > STRIPE_LENGTH) {
      throw new StoreException(
          Kind.REJECTED, "part length " + length + " exceeds the stripe length " + STRIPE_LENGTH);
    }
    if (partNumber == 1) {
      return getPrimary(key).uploadPart(key, uploadId, partNumber, content, length);
    }
    int stripe = partNumber - 1;
    byte[] bytes = length == content.length ? content : Arrays.copyOf(content, length);
    getShard(key, stripe).put(getStripeKey(key, stripe), bytes, WriteCondition.NONE);
    return Integer.toString(length);
  }

  @Override
  public void completeUpload(String key, String uploadId, List<String> partEtags) {
    if (partEtags.size() > 1) {
      long length = (partEtags.size() - 1L) * STRIPE_LENGTH + Long.parseLong(partEtags.getLast());
      getPrimary(key).put(key + LENGTH_MARKER + length, new byte[0], WriteCondition.NONE);
    }
    getPrimary(key).completeUpload(key, uploadId, partEtags.subList(0, 1));
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    getPrimary(key).abortUpload(key, uploadId);
    if (readLength(key) == 0) {
      deleteStripes(key);
    }
  }

  @Override
  public List<PendingUpload> listUploads(String prefix) {
    return ParallelRequests.callAll(shards.size(), i -> shards.get(i).listUploads(prefix)).stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void close() {
    shards.forEach(ObjectStore::close);
  }

  /** Returns the object's total length, or 0 if it does not exist. */
  private long readLength(String key) {
    return listShard(getPrimary(key), key, "").objects().stream()
        .filter(object -> object.key().equals(key))
        .mapToLong(ObjectSummary::length)
        .sum();
  }

  private ObjectStore getPrimary(String key) {
    return getShard(key, 0);
  }

  private ObjectStore getShard(String key, int stripe) {
    String hashed = key.startsWith(HASHED_PREFIX) ? key : key.substring(0, key.indexOf('/') + 1);
    long hash = (hashed.hashCode() * 0x9E3779B97F4A7C15L) >>> 32;
    return shards.get((int) ((hash + stripe) % shards.size()));
  }

  private static String getStripeKey(String key, int stripe) {
    return stripe == 0 ? key : key + STRIPE_MARKER + stripe;
  }

  private static int countStripes(long length) {
    return (int) Math.max(1, Math.ceilDiv(length, STRIPE_LENGTH));
  }
}
