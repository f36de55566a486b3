package io.roost.faults.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.roaringbitmap.RoaringBitmap.and;
import static org.roaringbitmap.RoaringBitmap.andNot;
import static org.roaringbitmap.RoaringBitmap.or;
import static org.roaringbitmap.RoaringBitmap.xor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

class OracleTest {
  @ParameterizedTest
  @EnumSource(Formula.class)
  void agreesWithRoaringBitmapOnThePublishedBytes(Formula formula) throws IOException {
    List<Content> contents = new ArrayList<>();
    var bitmaps = new RoaringBitmap[4];
    for (int index = 0; index < bitmaps.length; index++) {
      var content = new SeededContent(Segment.ALL.get(index * 9), index);
      contents.add(content);
      bitmaps[index] = new RoaringBitmap();
      bitmaps[index].deserialize(ByteBuffer.wrap(content.encodeRoaring()));
    }
    RoaringBitmap expected =
        switch (formula) {
          case SINGLE -> bitmaps[0];
          case INTERSECTION -> and(bitmaps[0], bitmaps[1]);
          case UNION -> or(bitmaps[0], bitmaps[1]);
          case DIFFERENCE -> andNot(bitmaps[0], bitmaps[1]);
          case REPEATED_NAME -> xor(xor(bitmaps[0], bitmaps[1]), bitmaps[0]);
          case AUDIENCE -> andNot(and(bitmaps[0], bitmaps[1]), bitmaps[2]);
          case PRECEDENCE -> or(bitmaps[0], xor(bitmaps[1], and(bitmaps[2], bitmaps[3])));
          case NESTED -> andNot(or(bitmaps[0], bitmaps[1]), or(bitmaps[2], bitmaps[3]));
          case PARITY -> xor(xor(bitmaps[0], bitmaps[1]), xor(bitmaps[2], bitmaps[3]));
        };
    long from = 65_541;
    long to = Query.MAX_ID - 70;
    long[] ids =
        expected.stream()
            .mapToLong(Integer::toUnsignedLong)
            .filter(id -> id >= from && id <= to)
            .toArray();
    var batch = new Query(Query.Kind.BATCH, formula, List.of(), to - 200_000, to, 1000);

    assertThat(ids).isNotEmpty();
    assertThat(
            Oracle.computeAnswer(
                new Query(Query.Kind.COUNT, formula, List.of(), from, to, 0), contents))
        .isEqualTo(ids.length);
    assertThat(
            Oracle.computeAnswer(
                new Query(Query.Kind.PAGES, formula, List.of(), from, to, 0), contents))
        .isEqualTo(Arrays.stream(ids).reduce(0, Oracle::updateDigest));
    assertThat(Oracle.computeAnswer(batch, contents))
        .isEqualTo(
            Arrays.stream(batch.getIds())
                .map(id -> expected.contains((int) id) ? 1 : 0)
                .reduce(0, Oracle::updateDigest));
  }
}
