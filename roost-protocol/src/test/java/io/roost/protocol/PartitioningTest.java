package io.roost.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitioningTest {
  @ParameterizedTest
  @CsvSource({
    "1, 8, 32",
    "8, 8, 32",
    "20, 8, 29",
    "63, 1, 28",
    "64, 32, 21",
    "64, 33, 28",
    "100, 8, 21",
    "100, 200, 27",
    "256, 1000, 21",
    "512, 1000, 21"
  })
  void widthFollowsObjectAndFleetSize(long mebibytes, int readerCount, int expectedShift) {
    // Replies carry the layout as a signed byte.
    int layout = (byte) Partitioning.chooseLayout(mebibytes << 20, 0, 39_999);
    assertThat(Partitioning.getShift(layout, readerCount)).isEqualTo(expectedShift);
    assertThat(
            Partitioning.getSlot("a", layout, readerCount, -1)
                == Partitioning.getSlot("b", layout, readerCount, -1))
        .isEqualTo(expectedShift == Partitioning.COLOCATED_SHIFT);
  }
}
