package io.roost.reader.fill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FillRequestTest {
  private static final SegmentVersion VERSION =
      new SegmentVersion(
          "vip", 3, 1, -5, new ObjectDescriptor(40_064, 40_008, 40, -7, 1L << 32, 2, 65_535));
  private static final FillRequest PAGES =
      new FillRequest(
          new PageRequest(
              VERSION,
              List.of(
                  new PageEntry(2, 9, 8, 32_832, -1), new PageEntry(16, 65_535, 32_840, 7168, 4)),
              Priority.PREFETCH),
          true);

  @Test
  void decodesWhatItEncodes() {
    for (FillRequest request :
        List.of(
            PAGES,
            new FillRequest(new DirectoryRequest(VERSION, true, Priority.SCAN), true),
            new FillRequest(new DirectoryRequest(VERSION, false, Priority.CHECK), false),
            new FillRequest(new DirectoryRequest(VERSION, false, Priority.PREFETCH, 64), true),
            new FillRequest(new DirectoryRequest(VERSION, true, Priority.CHECK), true))) {
      assertThat(FillRequest.readFrom(encodeRequest(request))).isEqualTo(request);
    }
  }

  @Test
  void refusesTruncatedAndOversizedRequests() {
    ByteBuf truncated = encodeRequest(PAGES);
    assertRefused(truncated.writerIndex(truncated.writerIndex() - 1), "ends inside a field");
    assertRefused(encodePages(129, 16), "the number of pages");
    assertRefused(encodePages(1, 40_000), "page length");
    assertRefused(encodePages(64, 32_832), "length must be");
    assertRefused(encodePages(2, 32_832), "offset must be");
  }

  private static void assertRefused(ByteBuf payload, String expectedMessage) {
    assertThatThrownBy(() -> FillRequest.readFrom(payload))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ByteBuf encodePages(int pageCount, int pageLength) {
    return encodeRequest(
        new FillRequest(
            new PageRequest(
                VERSION,
                Collections.nCopies(pageCount, new PageEntry(2, 9, 8, pageLength, 0)),
                Priority.CHECK),
            true));
  }

  private static ByteBuf encodeRequest(FillRequest request) {
    ByteBuf output = Unpooled.buffer();
    request.writeTo(output);
    return output;
  }
}
