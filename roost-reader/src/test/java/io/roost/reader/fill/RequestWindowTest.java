package io.roost.reader.fill;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.RangeFetcher.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RequestWindowTest {
  @Test
  void startsWaitingRequestsByPriorityAfterAReplyOrAFailure() {
    var window = new RequestWindow(1, Runnable::run);
    var firstReply = new CompletableFuture<Boolean>();
    var first = window.submitRequest(Priority.SCAN, () -> firstReply);
    List<Priority> started = new ArrayList<>();
    for (Priority priority : List.of(Priority.SCAN, Priority.PREFETCH)) {
      var _ =
          window.submitRequest(
              priority, () -> CompletableFuture.completedFuture(started.add(priority)));
    }
    assertThat(started).isEmpty();

    firstReply.completeExceptionally(new IllegalStateException("injected failure"));

    assertThat(first).isCompletedExceptionally();
    assertThat(started).containsExactly(Priority.PREFETCH, Priority.SCAN);
  }
}
