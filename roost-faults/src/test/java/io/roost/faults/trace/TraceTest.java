package io.roost.faults.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceTest {
  private static final QueryEvent EVENT =
      new QueryEvent(
          QueryEvent.Protocol.RESP,
          Trace.ANY_READER,
          1L << 40,
          1L << 41,
          new Query(
              Query.Kind.BATCH,
              Formula.SINGLE,
              List.of(new Operand(Segment.ALL.getLast(), Operand.Constraint.PINNED, 300)),
              1,
              Query.MAX_ID,
              10_000),
          new Response(Outcome.INTERNAL, List.of(300L), -1, "message"));

  @TempDir Path directory;

  @Test
  void readsBackSeveralBlocks() throws IOException {
    List<QueryEvent> events = new ArrayList<>();
    writeTrace(20_000).forEachQuery(events::add);
    assertThat(events).isEqualTo(Collections.nCopies(20_000, EVENT));
  }

  @Test
  void rejectsEveryTruncationAndFlippedByte() throws IOException {
    Trace trace = writeTrace(1);
    byte[] original = Files.readAllBytes(trace.getQueryFile());
    for (int index = 0; index < original.length; index++) {
      byte[] flipped = original.clone();
      flipped[index] ^= (byte) 0xFF;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, index))) {
        Files.write(trace.getQueryFile(), damaged);
        assertThatIOException().isThrownBy(() -> trace.forEachQuery(_ -> {}));
      }
    }
  }

  private Trace writeTrace(int queryCount) throws IOException {
    var trace = new Trace(directory);
    try (var writer = new TraceWriter(trace)) {
      Collections.nCopies(queryCount, EVENT).forEach(writer::writeQuery);
    }
    return trace;
  }
}
