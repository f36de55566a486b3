package io.roost.faults.run;

import io.roost.faults.model.Segment;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.metadata.RetentionMark.StartTime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the monotonic time of retention marks back, so that advances of the wall clocks simulate
 * elapsed time. Advancing a writer's monotonic clock instead would expire all its timeouts.
 */
final class MarkBackdater {
  private static final Duration OFFSET = Duration.ofDays(1);

  private final BackupClient backups;
  private final Set<String> backdatedKeys = new HashSet<>();

  MarkBackdater(BackupClient backups) {
    this.backups = backups;
  }

  void backdateNewMarks() throws InterruptedException {
    List<String> keys =
        backups.listKeys(RetentionMark.PREFIX).stream()
            .filter(key -> RetentionMark.parseKey(key).isPresent())
            .filter(key -> !backdatedKeys.contains(key) && !hasRealTimeRetention(key))
            .toList();
    Map<String, byte[]> marks = backups.copyObjects(keys);
    marks.replaceAll((key, content) -> {
      StartTime start = RetentionMark.decodeTime(key, content);
      return RetentionMark.encodeTime(
          key,
          new StartTime(
              start.wallTime(), start.clockId(), start.monotonicNanos() - OFFSET.toNanos()));
    });
    backups.restoreObjects(marks.keySet(), marks);
    backdatedKeys.addAll(keys);
  }

  private static boolean hasRealTimeRetention(String key) {
    return Segment.ALL.stream()
        .filter(Segment::hasRealTimeRetention)
        .anyMatch(segment -> key.startsWith(RetentionMark.getSegmentPrefix(segment.name())));
  }
}
