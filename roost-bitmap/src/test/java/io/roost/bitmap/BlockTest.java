package io.roost.bitmap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class BlockTest {
  private final SplittableRandom random = TestSets.createRandom();
  private final RoaringBitmap set = TestSets.generateMixedSet(random);
  private final SegmentObject object = TestSets.encodeObject(set);
  private final PageDirectory directory = object.getDirectory();
  private final NavigableMap<Integer, MemorySegment> blocksByLastId =
      new TreeMap<>(Integer::compareUnsigned);

  BlockTest() throws IOException {
    var encoder = new BlockEncoder();
    BlockEncoder.Output output =
        (block, lastId) ->
            blocksByLastId.put(lastId, MemorySegment.ofArray(block.toArray(JAVA_BYTE)));
    for (int i = 0; i < directory.getPageCount(); i++) {
      encoder.addPage(object.getBytes(), directory.getOffset(i), output);
    }
    encoder.writeBlock(-1, output);
  }

  @RepeatedTest(10)
  void oneBlockAnswersEachId() {
    IntStream boundaryIds =
        blocksByLastId.keySet().stream()
            .flatMapToInt(id -> IntStream.range(-99, 99).map(i -> id + i));
    IntStream nearMembers = set.stream().flatMap(id -> IntStream.of(id - 1, id, id + 1));

    assertThat(
            IntStream.concat(IntStream.concat(boundaryIds, nearMembers), random.ints(1000))
                .filter(id ->
                    Block.contains(blocksByLastId.ceilingEntry(id).getValue(), id)
                        != set.contains(id))
                .limit(10))
        .isEmpty();
  }

  @RepeatedTest(10)
  void blocksAreFullAndRestoreEveryPage() {
    var assembler = new PageAssembler();
    MemorySegment page = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
    for (int i = 0; i < directory.getPageCount(); i++) {
      assembler.beginPage();
      for (MemorySegment block : blocksByLastId.values()) {
        assembler.addBlock(block, directory.getFirstKey(i), directory.getLastKey(i));
      }
      MemorySegment expected =
          object.getBytes().asSlice(directory.getOffset(i), directory.getLength(i));
      assertThat(page.asSlice(0, assembler.finishPage(page)).mismatch(expected)).isEqualTo(-1);
    }
    assertThat(blocksByLastId.size())
        .isLessThanOrEqualTo(object.getDescriptor().length() / (Block.LENGTH - 32) + 1);
  }

  @Test
  void derivesADirectoryOnlyFromItsOwnPage() {
    var first = SegmentObject.encode(IdSet.of(1, 70_000));
    var second = SegmentObject.encode(IdSet.of(2, 70_000));
    MemorySegment page = first.getBytes().asSlice(8, first.getDirectory().getLength(0));

    assertThat(PageDirectory.deriveFromPage(first.getDescriptor(), page).getChecksum(0))
        .isEqualTo(first.getDirectory().getChecksum(0));
    assertThatExceptionOfType(CorruptDataException.class)
        .isThrownBy(() -> PageDirectory.deriveFromPage(second.getDescriptor(), page));
  }
}
