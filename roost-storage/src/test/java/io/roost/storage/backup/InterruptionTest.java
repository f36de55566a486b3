package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StoreIdentity;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Interrupts a backup and a restore at each of their requests in turn. */
class InterruptionTest extends BackupFixture {
  enum Fault {
    CRASH_BEFORE_REQUEST,
    CRASH_AFTER_REQUEST,
    LOST_RESPONSE
  }

  private static final class CrashException extends RuntimeException {}

  /** Counts the requests to all its views, and injects {@code fault} at one index. */
  private static final class FaultInjector implements RequestHook {
    final Fault fault;
    int remainingCount;

    FaultInjector(Fault fault, int requestIndex) {
      this.fault = fault;
      this.remainingCount = requestIndex;
    }

    @Override
    public Object handleRequest(Operation operation, String key, Supplier<?> request) {
      int index = remainingCount--;
      if (index > 0 || (index < 0 && fault == Fault.LOST_RESPONSE)) {
        return request.get();
      }
      if (index == 0 && fault != Fault.CRASH_BEFORE_REQUEST) {
        try {
          var _ = request.get();
        } catch (StoreException _) {
          // An error response is lost too.
        }
      }
      if (fault == Fault.LOST_RESPONSE) {
        return throwTimeout();
      }
      throw new CrashException();
    }

    /** Returns whether {@code action} ran to its end. */
    boolean runAction(Runnable action) {
      try {
        action.run();
        return true;
      } catch (CrashException _) {
        return false;
      }
    }

    boolean hasInjected() {
      return remainingCount < 0;
    }
  }

  @BeforeEach
  void publishSegments() {
    publishSamples();
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void anInterruptedFirstBackupIsCompleteOrAbsent(Fault fault) {
    for (int index = 0; ; index++) {
      ObjectStore target = createStore();
      var injector = new FaultInjector(fault, index);
      boolean hasEnded =
          injector.runAction(() ->
              createBackup(createView(store, injector), createView(target, injector), KEEP_ONE));

      if (!hasEnded && listManifests(target).isEmpty()) {
        assertThatThrownBy(() -> restoreBackup(createStore(), target))
            .hasMessageContaining("no complete backup");
        createBackup(store, target, KEEP_ONE);
      }
      assertThat(readPointers(restoreAndVerify(target))).isEqualTo(readPointers(store));
      if (!injector.hasInjected()) {
        assertThat(index).isGreaterThan(50);
        return;
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void anInterruptedBackupLeavesThePreviousOneOrItself(Fault fault) {
    createBackup();
    List<Pointer> previous = readPointers(store);
    publishChanges(20);
    for (int index = 0; ; index++) {
      ObjectStore target = createStore();
      copyObjects(location, target);
      var injector = new FaultInjector(fault, index);
      boolean hasEnded =
          injector.runAction(() ->
              createBackup(createView(store, injector), createView(target, injector), KEEP_ONE));

      boolean isComplete = hasEnded || listManifests(target).getLast().backupNumber() == 2;
      assertThat(readPointers(restoreAndVerify(target)))
          .isEqualTo(isComplete ? readPointers(store) : previous);
      createBackup(store, target, KEEP_ONE);
      assertThat(readPointers(restoreAndVerify(target))).isEqualTo(readPointers(store));
      assertThat(target.list(Blob.PREFIX)).hasSize(8);
      if (!injector.hasInjected()) {
        assertThat(index).isGreaterThan(50);
        return;
      }
    }
  }

  @Test
  void aBackupThatStallsDuringTwoLaterOnesDamagesNeither() {
    createBackup();
    for (int index = 0; ; index++) {
      publishChanges(20 + 2 * index);
      var remainingCount = new AtomicInteger(index);
      int laterId = 21 + 2 * index;
      ObjectStore stalling =
          createView(
              location,
              (_, _, request) -> {
                if (remainingCount.getAndDecrement() == 0) {
                  createBackup();
                  publishChanges(laterId);
                  createBackup();
                }
                return request.get();
              });
      try {
        createBackup(store, stalling, KEEP_ONE);
      } catch (RoostException failure) {
        assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT);
      }

      assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
      if (remainingCount.get() >= 0) {
        assertThat(index).isGreaterThan(25);
        return;
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void anInterruptedRestoreIsRefusedUntilItIsResumed(Fault fault) {
    createBackup();
    for (int index = 0; ; index++) {
      ObjectStore target = createStore();
      var injector = new FaultInjector(fault, index);
      injector.runAction(
          () -> restoreBackup(createView(target, injector), createView(location, injector)));

      var guard = new RestoreGuard(target, StoreRetrier.NONE);
      if (guard.findRunningRestore().isPresent()) {
        assertRefused(target);
        restoreBackup(target, location);
      } else if (guard.readVersionFloor() == 0) {
        assertThat(target.list(""))
            .allMatch(object -> object.key().startsWith(ConditionCheckingStore.PROBE_KEY));
        restoreBackup(target, location);
      }

      assertVerifies(target);
      assertThat(readPointers(target)).isEqualTo(readPointers(store));
      assertThat(addIds(new Publisher(target, environment), "opted-out", 20))
          .isEqualTo(guard.readVersionFloor());
      if (!injector.hasInjected()) {
        assertThat(index).isGreaterThan(80);
        return;
      }
    }
  }

  @Test
  void aRestoreThatStallsUntilTheStoreIsInUseUndoesNothing() {
    createBackup();
    for (int index = 0; ; index++) {
      ObjectStore target = createStore();
      var remainingCount = new AtomicInteger(index);
      List<Pointer> usedPointers = new ArrayList<>();
      ObjectStore stalling =
          createView(
              target,
              (_, _, request) -> {
                if (remainingCount.getAndDecrement() == 0 && !isRestored(target)) {
                  restoreBackup(target, location);
                  addIds(new Publisher(target, environment), "opted-out", 20);
                  usedPointers.addAll(readPointers(target));
                }
                return request.get();
              });
      try {
        restoreBackup(stalling, location);
      } catch (RoostException failure) {
        assertThat(failure.getCode()).isIn(ErrorCode.CONFLICT, ErrorCode.INVALID_ARGUMENT);
      }

      assertVerifies(target);
      assertThat(readPointers(target))
          .isEqualTo(usedPointers.isEmpty() ? readPointers(store) : usedPointers);
      if (remainingCount.get() >= 0) {
        assertThat(index).isGreaterThan(80);
        return;
      }
    }
  }

  private static boolean isRestored(ObjectStore target) {
    var guard = new RestoreGuard(target, StoreRetrier.NONE);
    return guard.findRunningRestore().isEmpty() && guard.readVersionFloor() > 0;
  }

  private void assertRefused(ObjectStore target) {
    var other = new Publisher(target, environment);
    List<Pointer> pointers = readPointers(target);
    for (Runnable write :
        List.<Runnable>of(
            () -> other.publishSegment("eu:empty", IdSet.of(1)),
            () -> other.publishSegment("new", IdSet.of(1)),
            () -> other.updatePolicy("opted-out", _ -> SegmentPolicy.DEFAULT),
            () -> new RestoreGuard(target, StoreRetrier.NONE).finishRestore(true, environment),
            () -> createCollector(target).collectGarbage(),
            () -> createBackup(target, new InMemoryObjectStore(), KEEP_ONE))) {
      assertThatThrownBy(write::run).isInstanceOf(RoostException.class);
    }
    assertThat(readPointers(target)).isEqualTo(pointers);
    var identity = new StoreIdentity(target);
    assertFails(ErrorCode.STORE_UNAVAILABLE, identity::refreshIds);
    assertThat(identity.isPending()).isTrue();
  }

  private void publishChanges(int id) {
    addIds(publisher, "opted-out", id);
    publisher.publishSegment("new", IdSet.of(id));
  }

  private static List<Blob> listManifests(ObjectStore target) {
    return target
        .get(BackupHead.KEY)
        .map(object -> BackupHead.decode(object.content()).manifests())
        .orElse(List.of());
  }
}
