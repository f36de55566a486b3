package io.roost.reader.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageWindowTest {
  private static final int PAGE_BYTES = ResultPage.MAX_REQUEST_BYTES;
  private static final ResultPage RESULT =
      new ResultPage(ByteBuffer.allocate(PAGE_BYTES).limit(0), ResultPage.NO_NEXT_ID);

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Budget unsentPages = new Budget("unsent_pages", 7 << 20);
  private final List<CompletableFuture<ResultPage>> replies = new ArrayList<>();
  private long backlogBytes;
  private int scanCount;
  private final PageWindow window = new PageWindow(unsentPages, tasks::add, () -> backlogBytes);

  @Test
  void aSlowClientGetsEveryPageWithABoundedBacklog() {
    requestPages(100);
    assertThat(scanCount).isEqualTo(PageWindow.MAX_SLOT_COUNT);

    for (int writtenCount = 1; writtenCount <= 100; writtenCount++) {
      assertThat(backlogBytes).isEqualTo(PAGE_BYTES);
      assertThat(unsentPages.getUsedBytes())
          .isEqualTo((long) PAGE_BYTES * (scanCount - writtenCount))
          .isLessThanOrEqualTo(PAGE_BYTES * (writtenCount > 20 ? 2L : PageWindow.MAX_SLOT_COUNT));
      backlogBytes = 0;
      runTasks();
    }
    assertThat(replies).allMatch(reply -> reply.resultNow().equals(RESULT));
    assertThat(window.isEmpty()).isTrue();
  }

  @Test
  void cancelledPagesReleaseTheirSlotsAndHeap() {
    requestPages(30);
    replies.forEach(reply -> reply.cancel(false));
    runTasks();
    assertThat(unsentPages.getUsedBytes()).isZero();
    assertThat(window.isEmpty()).isTrue();
  }

  @Test
  void aPageThatCannotWaitIsRefused() {
    unsentPages.scaleLimits(0);
    requestPages(2);
    assertThat(replies.getFirst()).isCompleted();
    assertThat(RoostException.from(replies.getLast().exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  private void requestPages(int pageCount) {
    for (int i = 0; i < pageCount; i++) {
      PageWindow.Page page = window.addPage();
      CompletableFuture<ResultPage> reply =
          page.runScan(() -> {
            scanCount++;
            return CompletableFuture.completedFuture(RESULT);
          });
      var _ =
          reply.whenComplete((_, failure) ->
              tasks.add(() -> {
                backlogBytes += failure == null ? PAGE_BYTES : 0;
                page.end();
              }));
      replies.add(reply);
    }
    runTasks();
  }

  private void runTasks() {
    window.advance();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
      window.advance();
    }
  }
}
