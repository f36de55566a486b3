package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.disk.DiskSettings;
import io.roost.client.RoostClient;
import io.roost.storage.ObjectKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskCacheTest {
  private static final long MIB = 1 << 20;

  @Test
  void aRestartedReaderAnswersChecksAndCountsFromItsDisk(@TempDir Path directory) throws Exception {
    try (var fleet = new ReaderFleet()) {
      fleet.diskSettings = new DiskSettings(directory, 16 * MIB, 32 * MIB, MIB);
      try (ReaderServer first = fleet.startReader()) {
        waitForObjects(first);
        first.drain();
      }
      ReaderServer second = fleet.startReader();
      waitForObjects(second);
      var readKeys = new CopyOnWriteArrayList<String>();
      fleet.storeHook = readKeys::add;

      try (var client = RoostClient.builder(second.getAddress().toString()).connect()) {
        assertThat(client.contains("even", 18).getValue()).isTrue();
        assertThat(client.count(ReaderFleet.AUDIENCE).getValue())
            .isEqualTo(ReaderFleet.AUDIENCE_SIZE);
      }
      String metrics = readMetrics(second);
      assertThat(metrics).contains("\nroost_disk_written_bytes_total 0.0\n");
      // On a busy machine a disk read may time out, and only then is the store read.
      assertThat(
              readKeys.stream().noneMatch(key -> key.startsWith(ObjectKey.PREFIX))
                  || !metrics.contains("roost_disk_failures_total{kind=\"timeout\"} 0.0"))
          .as("store reads: %s", readKeys)
          .isTrue();
    }
  }

  @Test
  void aStandbyAnswersSingleChecksFromItsDisk(@TempDir Path directory) throws Exception {
    try (var fleet = new ReaderFleet()) {
      List<ReaderServer> readers = new ArrayList<>();
      for (String name : List.of("first", "second")) {
        fleet.diskSettings = new DiskSettings(directory.resolve(name), 16 * MIB, 32 * MIB, MIB);
        readers.add(fleet.startReader());
      }
      ReaderFleet.waitForMembers(readers);
      for (ReaderServer reader : readers) {
        waitForObjects(reader);
        waitUntil(() -> readMetrics(reader).contains("\nroost_disk_backlog 0.0\n"));
      }

      for (ReaderServer reader : readers) {
        assertThat(readPage(reader, "/v1/contains?q=even&id=18")).contains("true");
        String metrics = readMetrics(reader);
        // A disk whose reads have just timed out is skipped.
        assertThat(
                metrics.contains("\nroost_checks_forwarded_total 0.0\n")
                    || !metrics.contains("roost_disk_failures_total{kind=\"timeout\"} 0.0"))
            .isTrue();
      }
    }
  }

  private static void waitForObjects(ReaderServer reader) {
    waitUntil(() -> readMetrics(reader).contains("\nroost_disk_objects 3.0\n"));
  }

  private static String readMetrics(ReaderServer reader) {
    return readPage(reader, "/metrics");
  }

  private static String readPage(ReaderServer reader, String path) {
    try (var page = URI.create("http://" + reader.getAddress() + path).toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
