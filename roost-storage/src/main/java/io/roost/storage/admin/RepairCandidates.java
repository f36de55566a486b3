package io.roost.storage.admin;

import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.VersionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ranks the objects from which an operator can select a segment's content. */
final class RepairCandidates {
  private static final int MAX_GROUP_LENGTH = 10;

  private RepairCandidates() {}

  /**
   * Lists published objects, then those without a record, then losing uploads, each newest first.
   *
   * @param records returns a version's record, which may be lost
   */
  static String formatCandidates(List<ObjectKey> objects, LongFunction<VersionRecord> records) {
    List<String> published = new ArrayList<>();
    List<String> unrecorded = new ArrayList<>();
    List<String> failed = new ArrayList<>();
    for (ObjectKey key :
        objects.stream().sorted(Comparator.comparingLong(ObjectKey::version).reversed()).toList()) {
      VersionRecord record = records.apply(key.version());
      SegmentVersion data = record.data();
      if (data != null && data.getObjectKey().equals(key.format())) {
        published.add(key.format());
      } else if (record.isLost()) {
        unrecorded.add(key.format() + " (no record, so it may be from a failed load)");
      } else {
        failed.add(key.format() + " (from a failed load)");
      }
      if (published.size() == MAX_GROUP_LENGTH) {
        break;
      }
    }
    return Stream.of(published, unrecorded, failed)
        .flatMap(group -> group.stream().limit(MAX_GROUP_LENGTH))
        .collect(Collectors.joining(", "));
  }
}
