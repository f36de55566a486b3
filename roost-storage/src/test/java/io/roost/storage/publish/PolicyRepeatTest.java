package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class PolicyRepeatTest extends StorageFixture {
  @Test
  void repeatWritesTheSettingsCopyThatTheFirstAttemptLacks() {
    publisher.publishSegment("a", IdSet.of(1));
    UnaryOperator<SegmentPolicy> change = policy -> policy.withChanges(0.0, null);
    var failing =
        new Publisher(
            interceptAll(Operation.PUT, PointerSettings.getKey("a"), _ -> throwTimeout()),
            environment);
    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> failing.updatePolicy("a", change));
    assertThat(failing.readPolicy("a").maxRemovedShare()).isZero();

    publisher.updatePolicy("a", change);

    assertThat(metadata.findSettings("a").orElseThrow().matchesPointer(publisher.readPointer("a")))
        .isTrue();
  }
}
