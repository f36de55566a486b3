package io.roost.client;

import io.roost.client.BatchSplitter.Part;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.wire.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A batch whose parts go to different readers.
 *
 * <p>Invariant: the result is assembled only from replies with the same version and tag of every
 * segment. If the first replies differ, the parts that lack a segment's highest version are sent
 * again with exact versions and tags. If those are no longer served, or a number has two tags, the
 * whole batch goes to one reader, which resolves each segment once. So there are at most three
 * rounds, however fast versions are published.
 */
final class SplitBatch extends CompletableFuture<QueryResult<boolean[]>> {
  /** Sends one part within the batch's deadline. */
  interface PartSender {
    CompletableFuture<QueryResult<boolean[]>> sendPart(Part part, Query query);
  }

  private final TrackedExpression tracked;
  private final List<Part> parts;
  private final PartSender partSender;
  private final Supplier<CompletableFuture<QueryResult<boolean[]>>> wholeSender;

  /** The latest call of each part. A round starts only after the previous one has ended. */
  private final List<CompletableFuture<QueryResult<boolean[]>>> partCalls = new ArrayList<>();

  private final Queue<CompletableFuture<?>> startedCalls = new ConcurrentLinkedQueue<>();

  SplitBatch(
      TrackedExpression tracked,
      List<Part> parts,
      PartSender partSender,
      Supplier<CompletableFuture<QueryResult<boolean[]>>> wholeSender) {
    this.tracked = tracked;
    this.parts = parts;
    this.partSender = partSender;
    this.wholeSender = wholeSender;
  }

  void start() {
    Query query = tracked.createQuery();
    parts.forEach(part -> partCalls.add(registerCall(partSender.sendPart(part, query))));
    registerRoundCallback(false);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    cancelCalls();
    return isCancelled;
  }

  private <T> CompletableFuture<T> registerCall(CompletableFuture<T> call) {
    startedCalls.add(call);
    if (isDone()) {
      cancelCalls();
    }
    return call;
  }

  private void cancelCalls() {
    startedCalls.forEach(call -> call.cancel(false));
  }

  private void registerRoundCallback(boolean isExact) {
    var remainingCount = new AtomicInteger(parts.size());
    // The last callback may replace the elements of partCalls.
    for (var call : List.copyOf(partCalls)) {
      var unused =
          call.handle((result, failure) -> {
            if (failure != null && !(isExact && isVersionError(failure))) {
              completeExceptionally(failure);
              cancelCalls();
            } else if (remainingCount.decrementAndGet() == 0) {
              finishRound(isExact);
            }
            return true;
          });
    }
  }

  private static boolean isVersionError(Throwable failure) {
    ErrorCode code = RoostException.from(failure).getCode();
    return code == ErrorCode.VERSION_EXPIRED
        || code == ErrorCode.VERSION_NOT_FOUND
        || code == ErrorCode.SEGMENT_NOT_FOUND;
  }

  private void finishRound(boolean wasExact) {
    if (partCalls.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      sendWholeBatch();
      return;
    }
    TaggedVersion[] newest = findNewestVersions();
    if (partCalls.stream().allMatch(call -> call.join().hasVersions(newest))) {
      complete(assembleResult());
    } else if (wasExact) {
      sendWholeBatch();
    } else {
      Query query = Query.withExactTaggedVersions(tracked.expression.getText(), newest);
      for (int i = 0; i < parts.size(); i++) {
        if (!partCalls.get(i).join().hasVersions(newest)) {
          partCalls.set(i, registerCall(partSender.sendPart(parts.get(i), query)));
        }
      }
      registerRoundCallback(true);
    }
  }

  private TaggedVersion[] findNewestVersions() {
    var newest = new TaggedVersion[tracked.segmentCount];
    for (var call : partCalls) {
      for (int i = 0; i < newest.length; i++) {
        TaggedVersion version = call.join().getTaggedVersion(i);
        if (newest[i] == null || version.number() > newest[i].number()) {
          newest[i] = version;
        }
      }
    }
    return newest;
  }

  private QueryResult<boolean[]> assembleResult() {
    boolean[] members = new boolean[parts.stream().mapToInt(part -> part.ids().length).sum()];
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      char[] indexes = parts.get(partIndex).indexes();
      boolean[] partMembers = partCalls.get(partIndex).join().getValue();
      for (int i = 0; i < indexes.length; i++) {
        members[indexes[i]] = partMembers[i];
      }
    }
    return partCalls.get(0).join().withValue(members);
  }

  private void sendWholeBatch() {
    var unused =
        registerCall(wholeSender.get())
            .handle((result, failure) ->
                failure == null ? complete(result) : completeExceptionally(failure));
  }
}
