package io.roost.cache.load;

import io.roost.bitmap.PageDirectory;
import java.util.List;
import java.util.stream.IntStream;

/** One page's entry in a verified directory. {@code offset} is its position in the object. */
public record PageEntry(int firstKey, int lastKey, int offset, int length, int checksum) {
  /** Returns the entries of {@code directory} from {@code start} to before {@code end}. */
  public static List<PageEntry> listEntries(PageDirectory directory, int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(i ->
            new PageEntry(
                directory.getFirstKey(i),
                directory.getLastKey(i),
                directory.getOffset(i),
                directory.getLength(i),
                directory.getChecksum(i)))
        .toList();
  }
}
