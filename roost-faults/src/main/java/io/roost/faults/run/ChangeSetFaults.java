package io.roost.faults.run;

import io.roost.storage.ObjectKey;
import io.roost.storage.metadata.ChangeSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/** Deletes, damages and falsifies new change sets. None of this may affect any answer. */
record ChangeSetFaults(Testbed testbed, SplittableRandom random) {
  /** Most readers fetch a change set later than this after its upload. */
  private static final Duration LISTING_INTERVAL = Duration.ofMillis(20);

  /** Small updates of cached segments occur about once a second. */
  private static final Duration MIN_DURATION = Duration.ofSeconds(5);

  void damageChangeSets(Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.plus(MIN_DURATION).toNanos();
    Set<String> seenKeys = new HashSet<>(listKeys());
    while (System.nanoTime() - endNanos < 0) {
      listKeys().stream().filter(seenKeys::add).forEach(this::damageChangeSet);
      Thread.sleep(LISTING_INTERVAL);
    }
  }

  private List<String> listKeys() throws InterruptedException {
    return testbed.backups.listKeys(ObjectKey.PREFIX).stream()
        .filter(key -> ChangeSet.parseKey(key).isPresent())
        .toList();
  }

  private void damageChangeSet(String key) {
    if (random.nextInt(3) == 0) {
      testbed.backups.deleteObject(key);
      return;
    }
    Map<String, byte[]> copy = testbed.backups.copyObjects(List.of(key));
    copy.values()
        .forEach(bytes -> {
          // The byte before the checksum belongs to the last id.
          int checksumOffset = bytes.length - Integer.BYTES;
          bytes[checksumOffset - 1] ^= 1;
          if (random.nextBoolean()) {
            var checksum = new CRC32C();
            checksum.update(bytes, 0, checksumOffset);
            ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(checksumOffset, (int) checksum.getValue());
          }
        });
    testbed.backups.restoreObjects(copy.keySet(), copy);
  }
}
