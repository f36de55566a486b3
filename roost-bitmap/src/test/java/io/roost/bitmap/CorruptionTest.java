package io.roost.bitmap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.roost.bitmap.TestSets.Shape;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableTypeAssert;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class CorruptionTest {
  private final SplittableRandom random = TestSets.createRandom();

  @Test
  void detectsEveryFlippedByte() {
    RoaringBitmap set = TestSets.generateChunk(random, Shape.SMALL_ARRAY, 0);
    set.or(TestSets.generateChunk(random, Shape.SMALLEST_BITMAP, 9));
    set.or(TestSets.generateChunk(random, Shape.LONG_RUNS, 65535));
    SegmentObject object = TestSets.encodeObject(set);
    for (int offset = 0; offset < object.getDescriptor().length(); offset++) {
      byte[] bytes = object.getBytes().toArray(JAVA_BYTE);
      bytes[offset] ^= (byte) random.nextInt(1, 256);
      assertCorruption()
          .as("offset %d", offset)
          .isThrownBy(
              () -> SegmentObject.parse(object.getDescriptor(), MemorySegment.ofArray(bytes)));
    }
  }

  @Test
  void detectsTruncation() {
    var object = SegmentObject.encode(IdSet.of(1, 2, 70000));
    ObjectDescriptor descriptor = object.getDescriptor();
    MemorySegment bytes = object.getBytes();
    assertCorruption()
        .isThrownBy(
            () -> SegmentObject.parse(descriptor, bytes.asSlice(0, descriptor.length() - 1)));
    assertCorruption()
        .isThrownBy(
            () -> PageDirectory.parse(descriptor, bytes.asSlice(descriptor.directoryOffset(), 8)));
    assertCorruption().isThrownBy(() -> verifyFirstPage(object, bytes.asSlice(0, 16), 8));
  }

  @Test
  void rejectsValidBytesOfAnotherObject() {
    var object = SegmentObject.encode(IdSet.of(1));
    var other = SegmentObject.encode(IdSet.of(2));
    MemorySegment otherDirectory =
        other.getBytes().asSlice(other.getDescriptor().directoryOffset());
    assertCorruption()
        .isThrownBy(() -> PageDirectory.parse(object.getDescriptor(), otherDirectory));
    assertCorruption().isThrownBy(() -> verifyFirstPage(object, other.getBytes(), 8));
  }

  @Test
  void rejectsEqualContainersFromAnotherOffset() {
    var object =
        SegmentObject.encode(IdSet.of(IntStream.range(0, 8192).map(key -> key << 16).toArray()));
    assertCorruption()
        .isThrownBy(
            () -> verifyFirstPage(object, object.getBytes(), object.getDirectory().getOffset(1)))
        .withMessageContaining("checksum");
  }

  @Test
  void namesAnUnsupportedFormatVersion() {
    byte[] bytes = PageDirectory.encodeHeader();
    bytes[4] = 2;
    var directory = MemorySegment.ofArray(bytes);
    var descriptor = new ObjectDescriptor(32, 8, 8, Checksums.computeChecksum(directory), 0, 0, 0);
    assertCorruption()
        .isThrownBy(() -> PageDirectory.parse(descriptor, directory))
        .withMessageContaining("format version 2");
  }

  @Test
  void verifiesEveryKindOfMemorySegment() {
    var object = SegmentObject.encode(IdSet.of(7));
    int length = object.getDescriptor().length();
    try (Arena shared = Arena.ofShared();
        Arena confined = Arena.ofConfined()) {
      for (MemorySegment memory :
          new MemorySegment[] {
            shared.allocate(length),
            confined.allocate(length),
            MemorySegment.ofArray(new long[length / 8])
          }) {
        memory.copyFrom(object.getBytes());
        assertThat(SegmentObject.parse(object.getDescriptor(), memory).contains(7)).isTrue();
      }
    }
  }

  private static void verifyFirstPage(SegmentObject object, MemorySegment memory, int offset) {
    Page.verify(
        memory, offset, object.getDirectory().getLength(0), object.getDirectory().getChecksum(0));
  }

  private static ThrowableTypeAssert<CorruptDataException> assertCorruption() {
    return assertThatExceptionOfType(CorruptDataException.class);
  }
}
