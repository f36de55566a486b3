package io.roost.bench.overload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Single-id checks, encoded in advance so that sending one costs far less than serving it. A
 * request id identifies its expected answer. Each block ends in a PING with request id 0.
 */
final class RequestBlocks {
  static final int CHECKS_PER_BLOCK = 64;
  private static final int BLOCK_COUNT = 16_384;
  private static final double COLD_SHARE = 0.01;
  private static final double SMALL_SEGMENT_SHARE = 0.1;
  private static final long HOT_ID_COUNT = 200_000_000;

  private final List<ByteBuf> blocks = new ArrayList<>();
  private final boolean[] expectedAnswers = new boolean[BLOCK_COUNT * CHECKS_PER_BLOCK];

  RequestBlocks(
      long seed, List<SyntheticSegment> largeSegments, List<SyntheticSegment> smallSegments) {
    var random = new SplittableRandom(seed);
    for (int index = 0; index < expectedAnswers.length; index++) {
      if (index % CHECKS_PER_BLOCK == 0) {
        blocks.add(Unpooled.unreleasableBuffer(Unpooled.directBuffer(4096)));
      }
      double kind = random.nextDouble();
      SyntheticSegment segment = largeSegments.getFirst();
      long id = random.nextLong(HOT_ID_COUNT);
      if (kind < COLD_SHARE) {
        segment = largeSegments.get(random.nextInt(largeSegments.size()));
        id = segment.getMemberAt(random.nextDouble());
      } else if (kind < COLD_SHARE + SMALL_SEGMENT_SHARE) {
        // A log-uniform rank is Zipf 1.0.
        segment = smallSegments.get((int) Math.pow(smallSegments.size(), random.nextDouble()) - 1);
        id = segment.getMemberAt(random.nextDouble());
      }
      expectedAnswers[index] = segment.contains(1, id);
      Frames.writeRequest(
          blocks.getLast(),
          index + 1,
          Requests.createContains(Query.withMinimumVersions(segment.getName()), (int) id));
    }
    blocks.forEach(block -> Frames.writeRequest(block, 0, Requests.PING));
  }

  ByteBuf selectBlock() {
    return blocks.get(ThreadLocalRandom.current().nextInt(BLOCK_COUNT)).duplicate();
  }

  boolean getExpectedAnswer(int requestId) {
    return expectedAnswers[requestId - 1];
  }
}
