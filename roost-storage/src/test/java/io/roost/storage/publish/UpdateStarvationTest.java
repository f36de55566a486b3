package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorageFixture;
import io.roost.storage.TimeSource;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old or slow load must commit beside another process's stream of additions. */
class UpdateStarvationTest extends StorageFixture {
  private int nextId = 1000;

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(0, 7));
  }

  @Test
  void anOldRemovalReadsTheSkippedVersionsOnceInAllItsAttempts() {
    addIds(publisher, 400);

    int readCount =
        countHistoryReads(target -> {
          PendingUpdate removal = beginRemoval(target);
          var lossCount = new AtomicInteger();
          target
              .createBatch(removal)
              .publishUpdates(() -> addIds(publisher, lossCount.incrementAndGet() <= 3 ? 1 : 0));
          assertThat(removal.awaitResult().version()).isEqualTo(405);
        });

    // Each version has a record and a list of ids.
    assertThat(readCount).isBetween(780, 900);
  }

  @Test
  void aRemovalConflictsWithAnAdditionBetweenItsAttempts() {
    addIds(publisher, 20);
    PendingUpdate removal = beginRemoval(publisher);

    publisher
        .createBatch(removal)
        .publishUpdates(
            () -> publisher.addIds("a", IdSet.of(7), LoadOptions.DEFAULT.withLoadId("seven")));

    assertFails(ErrorCode.CONFLICT, removal::awaitResult);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "export")
  void aSlowUploadDoesNotReadTheSkippedVersions(String loadId) {
    int readCount =
        countHistoryReads(target -> {
          PendingUpdate addition = target.beginUpdate("a", LoadOptions.DEFAULT.withLoadId(loadId));
          addIds(publisher, 400);
          addition.setChange(IdUpdate.of(IdSet.of(5), null));
          target.createBatch(addition).publishUpdates(() -> {});
          assertThat(addition.awaitResult().version()).isEqualTo(402);
        });

    assertThat(readCount).isLessThan(60);
  }

  @Test
  void aSlowUploadFindsTheVersionThatItsRepeatWonMeanwhile() {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("export");
    PendingUpdate addition = publisher.beginUpdate("a", options);
    publisher.addIds("a", IdSet.of(5), options);
    addIds(publisher, 200);
    addition.setChange(IdUpdate.of(IdSet.of(5), null));

    publisher.createBatch(addition).publishUpdates(() -> {});

    assertThat(addition.awaitResult().version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 40})
  void aRollbackThatOutlastsItsTicketCommitsInItsThirdAttempt(int uploadSeconds) {
    addIds(publisher, 1);
    var uploadCount = new AtomicInteger();
    var slow =
        new Publisher(
            interceptAll(
                Operation.PUT,
                "data/",
                request -> {
                  uploadCount.incrementAndGet();
                  tryAdditionFor(Duration.ofSeconds(uploadSeconds));
                  return request.get();
                }),
            environment);

    slow.publishAfterUpdates("a", LoadOptions.DEFAULT, load -> load.publishRollback(1, _ -> {}));

    assertThat(uploadCount).hasValue(3);
    assertContent("a", 0, 7, 1001, 1002);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProcessWhoseUploadsFailNeverExtendsItsTicket(boolean isRollback) {
    addIds(publisher, 1);
    var failing =
        new Publisher(
            interceptAll(
                Operation.PUT,
                "data/",
                _ -> {
                  tryAdditionFor(Duration.ofSeconds(30));
                  throw new StoreException(StoreException.Kind.REJECTED, "upload refused");
                }),
            environment);
    Runnable load =
        isRollback
            ? () ->
                failing.publishAfterUpdates(
                    "a", LoadOptions.DEFAULT, rollback -> rollback.publishRollback(1, _ -> {}))
            : () -> failing.addIds("a", IdSet.of(5), LoadOptions.DEFAULT);

    for (int attemptCount = 0; attemptCount < 4; attemptCount++) {
      assertThatThrownBy(load::run).hasMessageContaining("upload refused");
    }

    assertContent("a", 0, 7, 1000, 1001, 1002, 1003, 1004);
  }

  @Test
  void anAdditionThatOutlastsItsTicketCommitsInItsThirdAttempt() {
    var uploadCount = new AtomicInteger();
    var slow =
        new Publisher(
            interceptAll(
                Operation.PUT,
                "data/",
                request -> {
                  uploadCount.incrementAndGet();
                  tryAdditionFor(Duration.ofSeconds(5));
                  return request.get();
                }),
            environment);

    slow.addIds("a", IdSet.of(5), LoadOptions.DEFAULT);

    assertThat(uploadCount).hasValue(3);
    assertContent("a", 0, 5, 7, 1000, 1001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAttemptOfMinutesKeepsTheLockOnlyWhileItRenewsItsExtension(boolean isAlive) {
    Duration attemptDuration = Duration.ofMinutes(3);
    Queue<Runnable> renewals = new ArrayDeque<>();
    var lock = new TicketLock(store, environment, "a", renewals::add);
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      try (var lease = lock.acquireLease()) {
        tryAdditionFor(attemptDuration);
        lease.recordLoss();
      }
    }
    assertThat(publisher.readVersion("a")).isEqualTo(3);

    try (var _ = lock.acquireLease()) {
      var renewalMillis = new AtomicLong(time.currentTimeMillis());
      tryAdditionFor(
          isAlive ? attemptDuration : Duration.ofSeconds(55),
          () -> {
            long dueMillis = renewalMillis.get() + TicketLock.RENEWAL_INTERVAL.toMillis();
            if (isAlive && time.currentTimeMillis() >= dueMillis) {
              renewalMillis.set(dueMillis);
              renewals.remove().run();
            }
          });
      assertThat(publisher.readVersion("a")).isEqualTo(isAlive ? 3 : 4);
    }
    renewals.remove().run();
    assertThat(renewals).isEmpty();
  }

  private void tryAdditionFor(Duration duration) {
    tryAdditionFor(duration, () -> {});
  }

  /** Advances the clock by {@code duration}, in which another process adds an id if it may. */
  private void tryAdditionFor(Duration duration, Runnable afterSleep) {
    long endMillis = time.currentTimeMillis() + duration.toMillis();
    var boundedTime =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return time.nanoTime();
          }

          @Override
          public long currentTimeMillis() {
            return time.currentTimeMillis();
          }

          @Override
          public void sleep(Duration interval) {
            if (currentTimeMillis() + interval.toMillis() > endMillis) {
              throw new CancellationException();
            }
            time.sleep(interval);
            afterSleep.run();
          }
        };
    var bounded =
        new StorageEnvironment(
            boundedTime, environment.random(), Runnable::run, environment.retryTimeout());
    try {
      addIds(new Publisher(store, bounded), 1);
    } catch (CancellationException _) {
      // The addition was still waiting for the lock.
    }
    time.sleep(Duration.ofMillis(endMillis - time.currentTimeMillis()));
  }

  private static PendingUpdate beginRemoval(Publisher target) {
    PendingUpdate removal = target.beginUpdate("a", LoadOptions.DEFAULT.withStartVersion(1L));
    removal.setChange(IdUpdate.of(null, IdSet.of(7)));
    return removal;
  }

  private void addIds(Publisher target, int count) {
    for (int index = 0; index < count; index++) {
      int id = nextId++;
      target.addIds("a", IdSet.of(id), LoadOptions.DEFAULT.withLoadId("event-" + id));
    }
  }
}
