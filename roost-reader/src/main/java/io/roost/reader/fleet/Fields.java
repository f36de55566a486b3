package io.roost.reader.fleet;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The field encodings that a report and its reply share. */
final class Fields {
  private Fields() {}

  static byte[] encode(Consumer<ByteBuf> encoder) {
    ByteBuf output = Unpooled.buffer();
    encoder.accept(output);
    return ByteBufUtil.getBytes(output);
  }

  /** Returns what {@code decoder} reads from {@code bytes}, or throws {@code invalid_argument}. */
  static <T> T decode(byte[] bytes, Function<ByteBuf, T> decoder) {
    try {
      return decoder.apply(Unpooled.wrappedBuffer(bytes));
    } catch (IndexOutOfBoundsException _) {
      throw Arguments.createError("message of " + bytes.length + " bytes ends inside a field");
    }
  }

  static <T> void writeList(ByteBuf output, Collection<T> elements, Consumer<T> elementEncoder) {
    output.writeIntLE(elements.size());
    elements.forEach(elementEncoder);
  }

  /** A message of release 0cd6bf2 ends before such a list, and its readers ignore it. */
  static <T> List<T> readAddedList(ByteBuf input, Supplier<T> elementDecoder) {
    return input.isReadable() ? readList(input, elementDecoder) : List.of();
  }

  /** A message of an earlier release ends before it, which means that there is no limit. */
  static float readAddedLimit(ByteBuf input) {
    return input.isReadable() ? input.readFloatLE() : Float.POSITIVE_INFINITY;
  }

  static <T> List<T> readList(ByteBuf input, Supplier<T> elementDecoder) {
    List<T> elements = new ArrayList<>();
    for (int count = input.readIntLE(); count > 0; count--) {
      elements.add(elementDecoder.get());
    }
    return elements;
  }
}
