package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** The segment {@code list}, whose version 1 is empty, and collectors that log time from then. */
public abstract class UpdateFixture extends StorageFixture {
  protected static final LoadOptions OPTIONS = LoadOptions.DEFAULT.withAllowEmpty(true);

  @BeforeEach
  final void createSegment() {
    publisher.publishSegment("list", IdSet.of(), OPTIONS);
    collector.collectGarbage();
  }

  protected final PendingUpdate beginUpdate(LoadOptions options, IdUpdate change) {
    PendingUpdate update = publisher.beginUpdate("list", options);
    publisher.setChange(update, change);
    return update;
  }

  protected final VersionRecord publishBatch(List<PendingUpdate> updates) {
    UpdateBatch batch = publisher.createBatch(updates.getFirst());
    updates.stream().skip(1).forEach(update -> assertThat(batch.tryAdd(update)).isTrue());
    batch.publishUpdates(() -> {});
    return updates.stream().map(PendingUpdate::awaitResult).toList().getLast();
  }

  protected final VersionRecord addId(int id) {
    return publisher.addIds("list", IdSet.of(id), OPTIONS);
  }

  protected final VersionRecord publishEvent(int id, boolean isAddition, Instant asOf) {
    IdSet ids = IdSet.of(id);
    return publishBatch(
        List.of(
            beginUpdate(
                OPTIONS, IdUpdate.of(isAddition ? ids : null, isAddition ? null : ids, asOf))));
  }

  protected final void enableEventTime() {
    publisher.updatePolicy("list", policy -> policy.withChanges(null, null, true, null, null));
  }

  protected final Instant getCurrentTime() {
    return Instant.ofEpochMilli(time.currentTimeMillis());
  }

  protected final void collectAfter(Duration duration) {
    time.sleep(duration);
    assertThat(collector.collectGarbage().problems()).isEmpty();
  }

  protected final IdHistory readHistory(ObjectStore source, int id) {
    return IdHistory.readPage(source, environment, "list", id, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Returns each entry's version and action. */
  protected final List<String> describeHistory(ObjectStore source, int id) {
    return readHistory(source, id).entries().stream()
        .map(entry -> entry.version() + " " + entry.action())
        .toList();
  }
}
