package io.roost.query.scan;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.query.admission.AdmissionController;
import io.roost.query.scan.execution.ScanSettings;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** In-process readers over one {@link FakeStorage}. Each test must leave no memory reserved. */
@Timeout(120)
abstract class ScanFixture {
  static final long WINDOW_BYTES = 12 << 20;

  /** Decides the reply to a part. {@code execution} starts the part on the peer. */
  interface PeerBehavior {
    CompletableFuture<long[]> handlePart(
        String peerId, Supplier<CompletableFuture<long[]>> execution);
  }

  record SentPart(Member peer, List<IdRange> ranges) {}

  final long seed = Long.getLong("roost.seed", ThreadLocalRandom.current().nextLong());
  final Random random = new Random(seed);
  final AtomicLong admissionClockNanos = new AtomicLong();
  final FakeStorage storage = new FakeStorage();
  final List<SentPart> sentParts = new CopyOnWriteArrayList<>();
  volatile PeerBehavior peerBehavior = (_, execution) -> execution.get();
  Placement placement;
  AdmissionController lastAdmission;

  private final Map<String, ScanService> services = new HashMap<>();

  @BeforeEach
  void printSeed() {
    System.out.println(getClass().getSimpleName() + " -Droost.seed=" + seed);
  }

  @AfterEach
  void assertMemoryReleased() throws InterruptedException {
    waitUntilIdle();
    assertThat(storage.heldBytes).hasValue(0);
    services.values().forEach(ScanService::close);
  }

  /** Starts the readers r0, r1, ... and returns r0. */
  ScanService startReaders(int readerCount, long windowBytes) {
    placement =
        Assignment.createDefault(
                IntStream.range(0, readerCount)
                    .mapToObj(i -> new Member("r" + i, HostPort.parse("127.0.0.1:" + (i + 1))))
                    .toList(),
                256 << 20)
            .serving();
    var settings = new ScanSettings(2, getDirectoryBytes(), 2 << 20);
    var limits = new AdmissionController.Limits(0, 16 << 20, windowBytes);
    for (Member member : placement.topology().getMembers()) {
      lastAdmission = new AdmissionController(limits, admissionClockNanos::get);
      services.put(
          member.id(),
          new ScanService(settings, lastAdmission, storage, storage, createFleet(member)));
    }
    return services.get("r0");
  }

  long getDirectoryBytes() {
    return 2 << 20;
  }

  void waitUntilIdle() throws InterruptedException {
    waitUntil(() ->
        services.values().stream()
            .allMatch(service -> service.getStatistics().reservedBytes() == 0));
  }

  static RoostException assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
    Throwable failure = future.handle((_, thrown) -> thrown).join();
    assertThat(failure).isNotNull();
    RoostException error = RoostException.from(failure);
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
    return error;
  }

  /** Adds a segment that holds half of the ids of the first {@code chunkCount} chunks. */
  RoaringBitmap addDenseSegment(String name, int chunkCount) {
    RoaringBitmap ids = BitSetUtil.bitmapOf(random.longs(chunkCount * 1024L).toArray());
    storage.addSegment(name, ids);
    return ids;
  }

  static ExportSink createSink(ByteArrayOutputStream output, CompletableFuture<Void> writable) {
    return bytes -> {
      output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
      return writable;
    };
  }

  static RoaringBitmap parseRoaring(ByteArrayOutputStream output) throws IOException {
    var ids = new RoaringBitmap();
    ids.deserialize(ByteBuffer.wrap(output.toByteArray()));
    return ids;
  }

  static void assertSameIds(RoaringBitmap actual, RoaringBitmap expected) {
    assertThat(RoaringBitmap.xor(actual, expected).limit(10).toArray())
        .as("differing ids")
        .isEmpty();
  }

  private ScanFleet createFleet(Member self) {
    return new ScanFleet() {
      @Override
      public LocalAssignment getAssignment() {
        return new LocalAssignment(Assignment.of(0, placement), self);
      }

      @Override
      public boolean isAvailable(Member peer) {
        return true;
      }

      @Override
      public Part countRanges(
          Member peer,
          ScanQuery query,
          List<IdRange> ranges,
          Supplier<CompletableFuture<long[]>> retry) {
        sentParts.add(new SentPart(peer, ranges));
        var counts = new CompletableFuture<long[]>();
        Runnable hedge = () -> linkAttempt(retry.get(), counts, counts::completeExceptionally);
        linkAttempt(
            peerBehavior.handlePart(
                peer.id(), () -> services.get(peer.id()).countRanges(query, ranges, false)),
            counts,
            _ -> hedge.run());
        return new Part(counts, hedge);
      }
    };
  }

  private static void linkAttempt(
      CompletableFuture<long[]> attempt,
      CompletableFuture<long[]> result,
      Consumer<Throwable> onFailure) {
    var _ = result.whenComplete((_, _) -> attempt.cancel(true));
    var _ =
        attempt.whenComplete((counts, failure) -> {
          if (failure == null) {
            result.complete(counts);
          } else if (!result.isDone()) {
            onFailure.accept(failure);
          }
        });
  }
}
