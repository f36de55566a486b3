package io.roost.reader.resp;

/** Finds the end of a refused command without buffering it. */
final class SkippedCommand {
  private int remainingArgumentCount;

  /** The rest of the current header or argument, with its line break. */
  private int remainingBytes;

  SkippedCommand(int headerBytes, int argumentCount) {
    remainingBytes = headerBytes;
    remainingArgumentCount = argumentCount;
  }

  boolean isComplete() {
    return remainingArgumentCount == 0 && remainingBytes == 0;
  }

  /** Returns how many of the first {@code limit} bytes it consumed. It leaves a partial header. */
  int skipBytes(RespCommand parser, byte[] bytes, int limit) {
    int position = 0;
    while (true) {
      int count = Math.min(remainingBytes, limit - position);
      position += count;
      remainingBytes -= count;
      int length =
          remainingArgumentCount == 0
              ? RespCommand.INCOMPLETE
              : parser.parseHeader('$', bytes, position, limit);
      if (length == RespCommand.INCOMPLETE) {
        return position;
      }
      position = parser.getEnd();
      remainingBytes = length + 2;
      remainingArgumentCount--;
    }
  }
}
