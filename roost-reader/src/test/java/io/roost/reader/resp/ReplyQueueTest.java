package io.roost.reader.resp;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  @Test
  void aCompleteReplyRetainsOnlyTheBytesThatItIsChargedFor() {
    var reply = new ReplyQueue.Reply(null, false, CompletableFuture.failedFuture(new Exception()));
    var work = new WeakReference<>(reply.work);

    reply.complete(new byte[4], false);

    waitUntil(() -> {
      System.gc();
      return work.refersTo(null);
    });
    assertThat(reply.bytes).hasSize(4);
  }
}
