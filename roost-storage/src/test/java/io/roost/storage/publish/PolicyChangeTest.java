package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PolicyChangeTest extends StorageFixture {
  private static final SegmentPolicy GROW_ONLY = new SegmentPolicy(0, Duration.ZERO);

  @BeforeEach
  void createSegment() {
    publisher.publishSegment("a", IdSet.of(1));
  }

  @Test
  void changeNeedsTheCurrentRevisionWhichLoadsDoNotRaise() {
    var busy =
        new Publisher(
            stallFirstPut(
                Pointer.PREFIX, () -> publisher.addIds("a", IdSet.of(2), LoadOptions.DEFAULT)),
            environment);

    assertThat(busy.updatePolicy("a", 0, _ -> GROW_ONLY))
        .isEqualTo(new RevisedPolicy(GROW_ONLY, 1));

    assertFails(ErrorCode.CONFLICT, () -> publisher.updatePolicy("a", 0, _ -> GROW_ONLY));
    assertFails(ErrorCode.CONFLICT, () -> publisher.updatePolicy("a", 2, _ -> GROW_ONLY));
    assertContent("a", 1, 2);
  }

  @Test
  void changeToTheCurrentValuesFencesALateWrite() {
    publisher.updatePolicy("a", 0, _ -> GROW_ONLY);
    List<Supplier<?>> lateWrites = new ArrayList<>();
    var stalled =
        new Publisher(
            interceptAll(
                Operation.PUT,
                Pointer.PREFIX,
                request -> {
                  lateWrites.add(request);
                  return throwTimeout();
                }),
            environment);
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN, () -> stalled.updatePolicy("a", 1, _ -> SegmentPolicy.DEFAULT));

    publisher.updatePolicy("a", 1, _ -> GROW_ONLY);

    assertThatThrownBy(lateWrites.getFirst()::get).isInstanceOf(StoreException.class);
    assertThat(publisher.readPolicy("a")).isEqualTo(new RevisedPolicy(GROW_ONLY, 2));
  }

  @Test
  void lostResponseIsAcknowledgedWithOneRevision() {
    assertThat(loseResponse(() -> {}).updatePolicy("a", _ -> GROW_ONLY).revision()).isEqualTo(1);

    assertThat(publisher.readPolicy("a")).isEqualTo(new RevisedPolicy(GROW_ONLY, 1));
  }

  @Test
  void lostResponseDoesNotOverwriteALaterChange() {
    Publisher lossy = loseResponse(() -> publisher.updatePolicy("a", _ -> GROW_ONLY));

    assertFails(ErrorCode.CONFLICT, () -> lossy.updatePolicy("a", _ -> SegmentPolicy.DEFAULT));

    assertThat(publisher.readPolicy("a")).isEqualTo(new RevisedPolicy(GROW_ONLY, 2));
  }

  @Test
  void repeatWritesTheSettingsCopyThatTheFirstAttemptLacks() {
    var failing =
        new Publisher(
            interceptAll(Operation.PUT, PointerSettings.getKey("a"), _ -> throwTimeout()),
            environment);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> failing.updatePolicy("a", 0, _ -> GROW_ONLY));

    assertFails(ErrorCode.CONFLICT, () -> publisher.updatePolicy("a", 0, _ -> GROW_ONLY));

    assertThat(metadata.findSettings("a").orElseThrow().policy()).isEqualTo(GROW_ONLY);
  }

  private Publisher loseResponse(Runnable afterWrite) {
    return new Publisher(
        interceptOnce(
            Operation.PUT,
            Pointer.PREFIX,
            request -> {
              var _ = request.get();
              afterWrite.run();
              return throwTimeout();
            }),
        environment);
  }
}
