package io.roost.reader.net;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Decides how much a connection reads in one round of its event loop: one buffer, and then only the
 * rest of a large request or of a TLS record. Interleaving those with other connections' reads
 * would make all connections retain a part at once.
 */
final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** A fixed size reveals a backlog to {@link BacklogShedder} at the first read. */
  private static final int READ_BYTES = 32 << 10;

  private static final int MAX_READS_PER_ROUND = 32;

  private final Connection connection;

  ReadAllocator(Connection connection) {
    super(MAX_READS_PER_ROUND);
    this.connection = connection;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        int missingBytes = connection.getMissingRecordBytes();
        return missingBytes > 0 ? missingBytes : READ_BYTES;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreInput) {
        return (connection.isReceivingLargeRequest() || connection.getMissingRecordBytes() > 0)
            && super.continueReading(hasMoreInput);
      }
    };
  }
}
