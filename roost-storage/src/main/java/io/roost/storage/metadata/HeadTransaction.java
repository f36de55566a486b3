package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One read of the guard and the head, and their compare-and-swaps. Not thread-safe. */
public final class HeadTransaction {
  private final ObjectStore store;
  private final MetadataReader metadata;
  private WriteCondition headCondition = WriteCondition.IF_ABSENT;
  private WriteCondition guardCondition = WriteCondition.IF_ABSENT;
  private @Nullable HeadGuard guard;

  HeadTransaction(ObjectStore store, MetadataReader metadata) {
    this.store = store;
    this.metadata = metadata;
  }

  /** Reads the head. One that its guard does not accept is {@code corrupt_data}. */
  public Optional<CatalogHead> readHead() {
    return verifyHead(() -> {});
  }

  /** As {@link #readHead}, in one round trip: the guard may be read before or after the head. */
  public Optional<CatalogHead> readHeadAndGuard(Executor executor) {
    CompletableFuture<Void> guardRead = CompletableFuture.runAsync(this::readGuard, executor);
    return verifyHead(() -> StorageEnvironment.joinFuture(guardRead));
  }

  private Optional<CatalogHead> verifyHead(Runnable awaitGuard) {
    return metadata.readVerified(() -> {
      Optional<StoredObject> object = store.get(CatalogHead.KEY);
      awaitGuard.run();
      headCondition = getWriteCondition(object);
      Optional<CatalogHead> head = object.map(StoredObject::content).map(CatalogHead::decode);
      // A later guard may have overtaken the head, and an earlier one may lack a whole rebuild. So
      // a repetition tries both.
      if (head.isPresent() && (guard == null || !guard.accepts(head.get()))) {
        HeadGuard.checkHead(readGuard(), head.get());
      }
      return head;
    });
  }

  /** Reads the guard. Returns null if there is none. */
  public @Nullable HeadGuard readGuard() {
    try {
      guard =
          metadata
              .readVerified(() -> {
                Optional<StoredObject> object = store.get(HeadGuard.KEY);
                guardCondition = getWriteCondition(object);
                return object.map(StoredObject::content).map(HeadGuard::decode);
              })
              .orElse(null);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      guard = HeadGuard.CORRUPT;
    }
    return guard;
  }

  /** Returns the first head of an incarnation that the guard accepts. */
  public CatalogHead createIncarnation(long incarnation) {
    HeadGuard latest = readGuard();
    return CatalogHead.createRebuilding(incarnation, latest == null ? 1 : latest.generation() + 1);
  }

  /**
   * Returns the guarded form of the {@code head} that this transaction read. A guarded head without
   * a guard is corrupt, so a missing guard is written first. The catalog stays usable throughout.
   */
  public CatalogHead upgradeHead(CatalogHead head) {
    if (head.isGuarded()) {
      return head;
    }
    advanceGuard(head);
    return new CatalogHead(head.incarnation(), 1, head.epoch(), head.snapshot(), head.log());
  }

  /** Replaces the object that this transaction last read or wrote, even if that was corrupt. */
  public void writeHead(CatalogHead next) {
    headCondition =
        WriteCondition.ifMatch(store.put(CatalogHead.KEY, next.encode(), headCondition));
  }

  /**
   * Moves the guard to the {@code head} that this transaction read or wrote, unless another process
   * has moved it there or further.
   *
   * @return false in that case, after which this transaction must write no more
   */
  public boolean ensureGuardCovers(CatalogHead head) {
    try {
      advanceGuard(head);
      return true;
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      HeadGuard latest = readGuard();
      if (latest != null
          && latest.incarnation() == head.incarnation()
          && latest.accepts(head)
          && latest.sequence() < head.log().getSequence()) {
        // The writer of the previous head has moved the guard since this transaction read it.
        return ensureGuardCovers(head);
      }
      if (!isCovered(latest, HeadGuard.of(head))) {
        throw failure;
      }
      return false;
    }
  }

  /** A head that continues both positions shows that the guard is not on another branch. */
  private boolean isCovered(@Nullable HeadGuard latest, HeadGuard position) {
    return latest != null
        && latest.incarnation() == position.incarnation()
        && latest.generation() == position.generation()
        && latest.epoch() == position.epoch()
        && latest.snapshotNonce() == position.snapshotNonce()
        && latest.sequence() >= position.sequence()
        && MetadataReader.ignoreCorruption(this::readHead)
            .flatMap(head -> head)
            .filter(head -> head.incarnation() == position.incarnation())
            .filter(head -> latest.accepts(head) && position.accepts(head))
            .isPresent();
  }

  private void advanceGuard(CatalogHead head) {
    HeadGuard next = HeadGuard.of(head);
    if (!next.equals(guard)) {
      guardCondition =
          WriteCondition.ifMatch(store.put(HeadGuard.KEY, next.encode(), guardCondition));
      guard = next;
    }
  }

  private static WriteCondition getWriteCondition(Optional<StoredObject> object) {
    return object
        .map(StoredObject::etag)
        .map(WriteCondition::ifMatch)
        .orElse(WriteCondition.IF_ABSENT);
  }
}
