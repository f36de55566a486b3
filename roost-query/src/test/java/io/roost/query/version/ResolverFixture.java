package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** A publisher and a resolver on one in-memory store. The test drives the clock and every read. */
public final class ResolverFixture implements TimeSource {
  public final ObjectStore store;
  public final Publisher publisher;
  public final VersionResolver resolver;
  public VersionListener listener = _ -> {};

  final CatalogWriter catalog;
  final Queue<Runnable> pendingReads = new ArrayDeque<>();
  long nanos = -1_000_000_000;
  long millis = 1_700_000_000_000L;
  boolean isStoreDown;

  /** Receives the key of each request before the store does, and may throw. */
  Consumer<String> requestListener = _ -> {};

  /** Runs once, between the store's next answer and its arrival at the resolver. */
  Runnable responseDelay = () -> {};

  /** Limits {@link #responseDelay} to an answer for a key with this prefix. */
  String delayedKeyPrefix = "";

  private final Map<String, PreparedExpression> preparedByText = new HashMap<>();
  private final List<String> requestedKeys = new ArrayList<>();

  public ResolverFixture() {
    this(Long.MAX_VALUE);
  }

  ResolverFixture(long maxCatalogBytes) {
    this(null, maxCatalogBytes);
  }

  /** A null {@code sharedStore} selects a new store on this fixture's clock. */
  ResolverFixture(@Nullable ObjectStore sharedStore, long maxCatalogBytes) {
    // On another clock, the publisher would measure each difference by sleeping on this one.
    store =
        sharedStore != null
            ? sharedStore
            : new InMemoryObjectStore(() -> Instant.ofEpochMilli(millis));
    var environment =
        new StorageEnvironment(this, new Random(1), Runnable::run, Duration.ofSeconds(1));
    publisher = new Publisher(store, environment);
    catalog = new CatalogWriter(store, environment);
    ObjectStore readerStore =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            requestedKeys.add(key);
            if (isStoreDown) {
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
            }
            requestListener.accept(key);
            T response = request.get();
            if (key.startsWith(delayedKeyPrefix)) {
              Runnable delay = responseDelay;
              responseDelay = () -> {};
              delay.run();
            }
            return response;
          }
        };
    resolver =
        new VersionResolver(
            readerStore,
            new MetadataReader(readerStore),
            entry -> listener.onSegmentChange(entry),
            this,
            pendingReads::add,
            Runnable::run,
            maxCatalogBytes);
  }

  public static RoostException assertFailsWith(ErrorCode expectedCode, ThrowingCallable action) {
    Throwable thrown = catchThrowable(action);
    assertThat(thrown).as("a failure with code %s", expectedCode).isNotNull();
    RoostException error = RoostException.from(thrown);
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
    return error;
  }

  public void publishIds(String segment, int... ids) {
    publisher.publishSegment(segment, IdSet.of(ids), LoadOptions.DEFAULT.withAllowEmpty(true));
  }

  public void runPendingReads() {
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
  }

  public void advanceMillis(long elapsedMillis) {
    sleep(Duration.ofMillis(elapsedMillis));
  }

  /** Returns an action that restores the current state of all keys with {@code prefix}. */
  Runnable createBackup(String prefix) {
    Map<String, byte[]> contentByKey = new HashMap<>();
    for (ObjectSummary object : store.list(prefix)) {
      contentByKey.put(object.key(), store.get(object.key()).orElseThrow().content());
    }
    return () -> {
      store.list(prefix).forEach(object -> store.delete(object.key()));
      contentByKey.forEach((key, content) -> store.put(key, content, WriteCondition.NONE));
      // The tests of a running reader need publishes that reuse version numbers.
      new RestoreGuard(store, StoreRetrier.NONE).confirmRestore();
    };
  }

  /** Lets all earlier polls and pointer reads expire, polls, and resolves a single operand. */
  SegmentVersion pollAndResolve(String operand) {
    advanceMillis(2000);
    resolver.pollCatalog();
    return resolveExpression(operand, RequestedVersions.NONE).getVersion(0);
  }

  /** Resolves as a check does, reusing the expression's last resolution where that is allowed. */
  ResolvedVersions resolveExpression(String text, RequestedVersions requested) {
    PreparedExpression prepared =
        preparedByText.computeIfAbsent(text, _ -> new PreparedExpression(Expression.parse(text)));
    ResolvedVersions versions = resolver.tryResolve(prepared, requested);
    if (versions != null) {
      return versions;
    }
    var request = resolver.resolve(prepared.getExpression(), requested);
    runPendingReads();
    return request.getNow(null);
  }

  long countRequests(String keyPrefix) {
    return requestedKeys.stream().filter(key -> key.startsWith(keyPrefix)).count();
  }

  @Override
  public long nanoTime() {
    return nanos;
  }

  @Override
  public long currentTimeMillis() {
    return millis;
  }

  @Override
  public void sleep(Duration duration) {
    nanos += duration.toNanos();
    millis += duration.toMillis();
  }
}
