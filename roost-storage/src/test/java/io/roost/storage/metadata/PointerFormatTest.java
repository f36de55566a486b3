package io.roost.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.store.WriteCondition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointerFormatTest extends StorageFixture {
  /** Releases up to 0cd6bf2 refuse a format version above 2. */
  @Test
  void everyPointerAndItsSettingsHaveFormatVersion4() {
    publisher.publishSegment("a", IdSet.of(1));

    assertThat(store.get(Pointer.getKey("a")).orElseThrow().content()[4]).isEqualTo((byte) 4);
    assertThat(store.get(PointerSettings.getKey("a")).orElseThrow().content()[4])
        .isEqualTo((byte) 4);
  }

  @ParameterizedTest
  @CsvSource({"01,'',1", "02,010109,10"})
  void earlierFormatVersionsAreRead(String formatVersion, String gaps, long nextVersion) {
    byte[] body =
        HexFormat.of()
            .parseHex("52505452" + formatVersion + "01610502000000000000e03f07" + gaps + "00");
    byte[] content =
        ByteBuffer.allocate(body.length + Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(body)
            .putInt(RecordEncoder.computeChecksum(body, body.length))
            .array();

    Pointer pointer = Pointer.decode("a", content);

    assertThat(pointer.revision()).isEqualTo(5);
    assertThat(pointer.epoch()).isEqualTo(2);
    assertThat(pointer.getNextVersion()).isEqualTo(nextVersion);
    assertThat(pointer.settings().aborts()).isEqualTo(AbortFilter.EMPTY);
    assertThat(pointer.settings().revisedPolicy())
        .isEqualTo(new RevisedPolicy(new SegmentPolicy(0.5, Duration.ofMillis(7)), 0));
  }

  @Test
  void pointerWithAnUnknownExtensionIsReadButNotReplaced() {
    publisher.publishSegment("a", IdSet.of(1));
    Pointer pointer = publisher.readPointer("a");
    var settings =
        new PointerSettings(
            "a",
            pointer.revision() + 1,
            pointer.epoch(),
            pointer.settings().revisedPolicy(),
            pointer.gaps(),
            AbortFilter.EMPTY,
            Map.of("unknown", 1L));
    var extended = new Pointer(settings, pointer.history());
    store.put(Pointer.getKey("a"), extended.encode(), WriteCondition.NONE);

    assertFails(ErrorCode.INTERNAL, () -> publisher.publishSegment("a", IdSet.of(2)));
    assertFails(ErrorCode.INTERNAL, () -> publisher.updatePolicy("a", policy -> policy));

    assertThat(publisher.readPointer("a")).isEqualTo(extended);
  }
}
