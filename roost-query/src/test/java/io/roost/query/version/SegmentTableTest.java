package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTableTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void agreesWithASortedMap(long seed) {
    Random random = new Random(seed);
    SegmentTable table = createTable(seed);
    TreeMap<String, CatalogEntry> expected = new TreeMap<>();
    for (int i = 0; i < 2000; i++) {
      CatalogEntry entry = createEntry(random);
      table.putEntry(entry);
      expected.put(entry.segment(), entry);
    }
    List<SegmentVersion> live =
        expected.values().stream().map(CatalogEntry::data).filter(Objects::nonNull).toList();
    assertThat(table.getLiveSegmentCount()).isEqualTo(live.size());
    assertThat(table.listSegments("", "", Integer.MAX_VALUE)).isEqualTo(live);
    for (int i = 0; i < 200; i++) {
      String name = createName(random);
      assertThat(table.getEntry(name))
          .isEqualTo(expected.getOrDefault(name, new CatalogEntry(name, 0, null, 0)));
      String startAfter = createName(random);
      assertThat(table.listSegments(name, startAfter, 7))
          .isEqualTo(
              live.stream()
                  .filter(data ->
                      data.segment().startsWith(name) && data.segment().compareTo(startAfter) > 0)
                  .limit(7)
                  .toList());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void keepsConfirmationsAcrossInsertionsAndAReload(long seed) {
    Random random = new Random(seed);
    SegmentTable table = createTable(seed);
    Map<String, Boolean> isUnconfirmed = new TreeMap<>();
    for (int round = 0; round < 2; round++) {
      table.beginReload();
      isUnconfirmed.replaceAll((_, _) -> true);
      for (int i = 0; i < 1000; i++) {
        CatalogEntry entry = createEntry(random);
        boolean isConfirmed = random.nextBoolean();
        table.putEntry(entry);
        table.setConfirmed(entry.segment(), isConfirmed);
        isUnconfirmed.put(entry.segment(), !isConfirmed);
      }
      table.finishReload();
      isUnconfirmed.forEach(
          (segment, expected) -> assertThat(table.isUnconfirmed(segment)).isEqualTo(expected));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void rowsInNameOrderAreVisibleToEveryLaterOperation(long seed) {
    Random random = new Random(seed);
    TreeMap<String, CatalogEntry> snapshot = new TreeMap<>();
    Stream.generate(() -> createEntry(random))
        .limit(4000)
        .forEach(entry -> snapshot.put(entry.segment(), entry));
    SegmentTable table = createTable(seed);
    List<SegmentVersion> live = new ArrayList<>();
    for (CatalogEntry entry : snapshot.values()) {
      assertThat(table.getEntry(entry.segment()).version()).isZero();
      table.putEntry(entry);
      Stream.ofNullable(entry.data()).forEach(live::add);
      switch (random.nextInt(200)) {
        case 0 -> assertThat(table.getEntry(entry.segment())).isEqualTo(entry);
        case 1 -> assertThat(table.listSegments("", "", Integer.MAX_VALUE)).isEqualTo(live);
        case 2 -> table.putEntry(entry);
        case 3 -> {
          table.beginReload();
          table.finishReload();
          assertThat(table.isUnconfirmed(entry.segment())).isTrue();
        }
        default -> assertThat(table.getLiveSegmentCount()).isEqualTo(live.size());
      }
    }
    snapshot.forEach((name, entry) -> assertThat(table.getEntry(name)).isEqualTo(entry));
  }

  /** An odd {@code seed} gives a table with most blocks outside the heap. */
  private static SegmentTable createTable(long seed) {
    var table = new SegmentTable();
    if (seed % 2 == 1) {
      table.limitHeapRows(10_000);
    }
    return table;
  }

  private static String createName(Random random) {
    String digits = Integer.toString(random.nextInt(1 << random.nextInt(1, 14)), 4);
    return random.nextInt(10) == 0 ? digits + "x".repeat(128 - digits.length()) : digits;
  }

  private static CatalogEntry createEntry(Random random) {
    String name = createName(random);
    long version = random.nextLong(1, Long.MAX_VALUE);
    var object =
        new ObjectDescriptor(
            random.nextInt(1 << 30),
            random.nextInt(1 << 30),
            random.nextInt(1 << 20),
            random.nextInt(),
            random.nextLong((1L << 32) + 1),
            random.nextInt(1 << 16),
            random.nextInt(1 << 16));
    var data = new SegmentVersion(name, version, random.nextLong(100), random.nextLong(), object);
    return new CatalogEntry(name, version, random.nextInt(5) == 0 ? null : data, 0);
  }
}
