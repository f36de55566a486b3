package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.BatchSplitter.Part;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.FakeEndpointPool;
import io.roost.client.rpc.Router;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.wire.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSplitterTest {
  private static final Map<String, SegmentRule> RULES = createRules();

  private final int[] ids = new Random(1).ints(10_000).toArray();
  private final SegmentTracker tracker = new SegmentTracker(true);
  private final FakeEndpointPool pool = new FakeEndpointPool(24);
  private final Router router = pool.createRouter(RULES);
  private final BatchSplitter splitter = new BatchSplitter(router);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hot",
        "hot AND warm EXCLUDING all",
        "all AND cold",
        "h0 OR h1 OR h2 OR h3 OR h4 OR h5 OR h6 OR h7 OR warm"
      })
  void sendsEachIdOnceToAReaderThatHoldsEveryOperand(String text) {
    TrackedExpression tracked = tracker.prepareExpression(text);
    // The second layout must replace the table of the first.
    for (int layout : new int[] {4, 9}) {
      recordLayout(tracked, layout);
      List<SegmentPlacement> operands =
          IntStream.range(0, tracked.expression.getSegmentCount())
              .mapToObj(i ->
                  router
                      .getRoutedPlacement()
                      .locateSegment(tracked.expression.getSegment(i), layout))
              .toList();
      int[] assembled = new int[ids.length];
      List<Part> parts = splitter.splitBatch(tracked, ids, 0);
      for (Part part : parts) {
        int member = pool.endpoints.indexOf(part.endpoint());
        for (int i = 0; i < part.ids().length; i++) {
          int id = part.ids()[i];
          assembled[part.indexes()[i]] += id;
          assertThat(operands).allMatch(operand -> operand.isReplica(id, member));
        }
      }
      assertThat(assembled).isEqualTo(ids);
      assertThat(parts).extracting(Part::endpoint).doesNotHaveDuplicates();
    }
  }

  @Test
  void sendsTheIdsOfAnUnresponsiveReaderToTheStandbyOfEach() {
    TrackedExpression tracked = tracker.prepareExpression("cold");
    recordLayout(tracked, 9);
    SegmentPlacement cold = tracked.locateOperands(router.getRoutedPlacement())[0];
    pool.endpoints.get(0).getFailureDetector().setResponsive(false);

    for (Part part : splitter.splitBatch(tracked, ids, 0)) {
      for (int id : part.ids()) {
        Endpoint expected =
            pool.endpoints.get(cold.getChoice(id, cold.getChoice(id, 0) == 0 ? 1 : 0));
        assertThat(part.endpoint()).isSameAs(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "small"})
  void keepsABatchWholeThatOneReaderHolds(String text) {
    assertThat(splitter.splitBatch(tracker.prepareExpression(text), ids, 0)).isEmpty();
  }

  private static Map<String, SegmentRule> createRules() {
    Map<String, SegmentRule> rules = new HashMap<>();
    rules.put("all", SegmentRule.ALL_READERS);
    rules.put("hot", new SegmentRule(true, 3));
    rules.put("warm", new SegmentRule(true, 2));
    IntStream.range(0, 8).forEach(i -> rules.put("h" + i, new SegmentRule(true, 3)));
    return rules;
  }

  private static void recordLayout(TrackedExpression tracked, int layout) {
    int count = tracked.expression.getSegmentCount();
    long[] versions = new long[count];
    byte[] layouts = new byte[count];
    Arrays.fill(versions, layout);
    Arrays.fill(layouts, (byte) layout);
    tracked.recordVersions(new Reply<>(versions, layouts, true));
  }
}
