package io.roost.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Operator;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.query.TestBuckets;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Compares every operation with RoaringBitmap on random sets, expressions, ranges and caches. */
class ScanPropertyTest extends ScanFixture {
  private static final int SEGMENT_COUNT = 7;
  private static final int BUCKET_RANGE_COUNT = 3;
  private static final long REGION_LENGTH = 24L << 16;

  /** The regions that hold ids: the start, the sign boundary and the end of the id space. */
  private static final long[] REGION_STARTS = {
    0, (1L << 31) - REGION_LENGTH / 2, (1L << 32) - REGION_LENGTH
  };

  private record Sample(String text, RoaringBitmap ids) {}

  private interface Property {
    void checkCase(ScanQuery query, IdRange range, RoaringBitmap expected) throws Exception;
  }

  private final ScanService service = startReaders(1, 1 << 20);

  @Test
  void countsEachRange() throws Exception {
    checkProperty(
        600,
        (query, range, expected) -> {
          long[] bounds =
              LongStream.concat(
                      LongStream.of(range.from(), range.to() + 1),
                      LongStream.generate(this::chooseId).limit(5))
                  .filter(id -> id >= range.from() && id <= range.to() + 1)
                  .distinct()
                  .sorted()
                  .toArray();
          List<IdRange> ranges =
              IntStream.range(1, bounds.length)
                  .mapToObj(i -> new IdRange(bounds[i - 1], bounds[i] - 1))
                  .toList();
          assertThat(service.countRanges(query, ranges, true).get())
              .isEqualTo(ranges.stream().mapToLong(part -> countIds(expected, part)).toArray());
        });
    assertThat(storage.peakHeldBytes).hasValueBetween(1, 1 << 20);
  }

  @Test
  void pagesJoinToTheResult() throws Exception {
    checkProperty(
        60,
        (query, range, expected) -> {
          int maxIds =
              List.of(1, 4096, 4097, 65_535, 65_537, Integer.MAX_VALUE).get(random.nextInt(6));
          int maxBytes = random.nextInt(ResultPage.MAX_CHUNK_LENGTH, 200_000);
          var expectedIds = expected.getIntIterator();
          long from = range.from();
          for (int pageCount = 0; from != ResultPage.NO_NEXT_ID && pageCount < 30; pageCount++) {
            ResultPage page =
                service.readPage(query, new IdRange(from, range.to()), maxIds, maxBytes).get();
            assertThat(page.getIdCount()).isLessThanOrEqualTo(maxIds);
            assertThat(page.getChunks().remaining()).isLessThanOrEqualTo(maxBytes);
            int matchCount = 0;
            for (var ids = page.iterator(); ids.hasNext(); ) {
              matchCount += ids.nextLong() == Integer.toUnsignedLong(expectedIds.next()) ? 1 : -1;
            }
            assertThat(matchCount).isEqualTo(page.getIdCount());
            from = page.getNextId();
            assertThat(from)
                .isEqualTo(
                    expectedIds.hasNext()
                        ? Integer.toUnsignedLong(expectedIds.peekNext())
                        : ResultPage.NO_NEXT_ID);
          }
        });
  }

  @Test
  void membersPageHasExactlyLimitIds() throws Exception {
    checkProperty(
        100,
        (query, range, expected) -> {
          int limit = List.of(1, 2, 65_535, 65_537, 1_000_000).get(random.nextInt(5));
          assertThat(service.readMembers(query, range, limit).get().getIdCount())
              .isEqualTo(Math.min(limit, expected.getLongCardinality()));
        });
  }

  @Test
  void roaringBitmapReadsTheExport() throws Exception {
    checkProperty(
        60,
        (query, range, expected) -> {
          var output = new ByteArrayOutputStream();
          service
              .export(
                  query, range, ExportFormat.ROARING, createSink(output, CompletableFuture.allOf()))
              .get();
          assertSameIds(parseRoaring(output), expected);
        });
  }

  @Test
  void splitCoversTheRangeWithEqualCounts() throws Exception {
    checkProperty(
        60,
        (query, range, expected) -> {
          int partCount = 1 + random.nextInt(40);
          List<ResultPart> parts = service.split(query, range, partCount).get();
          assertThat(parts).hasSize(Math.clamp(expected.getLongCardinality(), 1, partCount));
          long meanCount = expected.getLongCardinality() / parts.size();
          long nextId = range.from();
          for (ResultPart part : parts) {
            assertThat(part.range().from()).isEqualTo(nextId);
            assertThat(part.count())
                .isEqualTo(countIds(expected, part.range()))
                .isBetween(meanCount, meanCount + 1);
            nextId = part.range().to() + 1;
          }
          assertThat(nextId).isEqualTo(range.to() + 1);
        });
  }

  private void checkProperty(int caseCount, Property property) throws Exception {
    var segments = new ArrayList<Sample>();
    for (int i = 0; i < caseCount * 3 / 2; i++) {
      if (i % 30 == 0) {
        segments.clear();
        while (segments.size() < SEGMENT_COUNT) {
          segments.add(new Sample("s" + segments.size(), generateIds()));
          storage.addSegment(segments.getLast().text(), segments.getLast().ids());
        }
      }
      while (i >= caseCount && segments.size() < SEGMENT_COUNT + BUCKET_RANGE_COUNT) {
        var segmentIds = segments.stream().map(Sample::ids).iterator();
        String text = TestBuckets.generateOperand(random.nextLong());
        segments.add(new Sample(text, TestBuckets.filterIds(text, RoaringBitmap.or(segmentIds))));
      }
      double cachedShare = random.nextInt(3) / 2.0;
      double evictedShare = random.nextInt(3) / 10.0;
      var cacheRandom = new Random(random.nextLong());
      storage.isCached = _ -> cacheRandom.nextDouble() < cachedShare;
      storage.isEvicted = _ -> cacheRandom.nextDouble() < evictedShare;
      Sample sample = generateExpression(segments, random.nextInt(4));
      if (!TestBuckets.isBounded(sample.text())) {
        sample =
            new Sample(
                "s0 AND " + sample.text(),
                RoaringBitmap.and(segments.getFirst().ids(), sample.ids()));
      }
      long[] bounds = LongStream.generate(this::chooseId).limit(2).sorted().toArray();
      IdRange range = random.nextBoolean() ? IdRange.ALL : new IdRange(bounds[0], bounds[1]);
      RoaringBitmap expected = sample.ids().clone();
      expected.remove(0, range.from());
      if (range.to() < Ids.MAX_ID) {
        expected.remove(range.to() + 1, 1L << 32);
      }
      property.checkCase(storage.createQuery(sample.text()), range, expected);
    }
  }

  private RoaringBitmap generateIds() {
    var ids = new RoaringBitmap();
    int commonShape = random.nextInt(6);
    for (long start : REGION_STARTS) {
      long from = start + random.nextLong(REGION_LENGTH / 2) * random.nextInt(2);
      long end = start + REGION_LENGTH - random.nextLong(REGION_LENGTH / 2) * random.nextInt(2);
      switch (random.nextBoolean() ? commonShape : random.nextInt(6)) {
        case 0 -> random.longs(5, from, end).forEach(id -> ids.add((int) id));
        case 1 -> random.longs(20_000, from, end).forEach(id -> ids.add((int) id));
        case 2, 3 -> random.longs(150_000, from, end).forEach(id -> ids.add((int) id));
        case 4 -> ids.add(from, end);
        default -> {}
      }
    }
    return ids;
  }

  private Sample generateExpression(List<Sample> segments, int depth) {
    if (depth == 0) {
      return segments.get(random.nextInt(segments.size()));
    }
    Operator operator = List.of(Operator.values()).get(random.nextInt(Operator.values().length));
    Sample result = generateExpression(segments, depth - 1);
    for (int i = random.nextInt(2); i < 2; i++) {
      Sample right = generateExpression(segments, random.nextInt(depth));
      RoaringBitmap ids =
          switch (operator) {
            case AND -> RoaringBitmap.and(result.ids(), right.ids());
            case OR -> RoaringBitmap.or(result.ids(), right.ids());
            case XOR -> RoaringBitmap.xor(result.ids(), right.ids());
            case EXCLUDING -> RoaringBitmap.andNot(result.ids(), right.ids());
          };
      result = new Sample(result.text() + " " + operator + " " + right.text(), ids);
    }
    return new Sample("(" + result.text() + ")", result.ids());
  }

  private long chooseId() {
    long id = REGION_STARTS[random.nextInt(REGION_STARTS.length)] + random.nextLong(REGION_LENGTH);
    return List.of(id, id & ~0xFFFFL, id | 0xFFFF).get(random.nextInt(3));
  }

  private static long countIds(RoaringBitmap ids, IdRange range) {
    return ids.rangeCardinality(range.from(), range.to() + 1);
  }
}
